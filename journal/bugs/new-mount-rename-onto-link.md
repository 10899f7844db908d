# A rename onto the file's own link did nothing on a mount

**Found by:** a model tester.

**Symptom:** `rename` of a file onto a writable link to it succeeded without a change. Removing the old directory then freed the file.

**Cause:** Both names had one inode, so Linux sent no request.

**Fix:** A lookup under the file's other entry returns a temporary inode. An `open` of that fails with `ESTALE`, and the walk that Linux then repeats gets the
shared inode. So a rename sees two inodes, and all descriptors one.

**What failed:** A first version gave a closed file a new inode at such a lookup. That left out open files, and two concurrent opens by both names got separate page
caches. Callers outside the mount's PID namespace still get that version: they share one thread ID, so a repeated walk cannot be told from a neighbour's rename.

**Cost:** An `open` under the other name walks its path twice.

**Test:** `links` in `crates/mount/tests/simulated`, and `identities::open_file_moves_onto_its_link` in `crates/cli/tests/mount`.
