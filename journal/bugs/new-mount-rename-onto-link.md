# A rename onto the file's own link did nothing on a mount

**Found by:** a model tester.

**Symptom:** `rename` of a file onto a writable link to it succeeded without a change. Removing the old directory then freed the file.

**Cause:** Both names had one inode, so Linux sent no request.

**Fix:** Partly fixed. While the file is not open on the mount, a lookup under another entry gives a new node ID, and the rename is carried out.

**What failed:** An open file keeps its inode, because two page caches would hide local writes from its mappings. The rename is then still skipped.

**Cost:** None.

**Test:** `links` in `crates/mount/tests/simulated`. The test of an open file is expected to fail.
