# A mount showed a deleted file as empty, and could not remove a tombstone's entry

**Found by:** model testers.

**Symptom:** A link to a deleted file was listed as an empty file, which `tar` archives without opening it. Every call on the entry of a tombstoned file gave `ESTALE`.

**Cause:** Linux removes only a name whose lookup succeeds. The mount invented empty attributes for that, but needed a handle of the file, and a tombstone has none.

**Fix:** Both appear as a dangling symbolic link, which needs no handle. Its target is in a missing directory, so an `open` fails even with `O_CREAT`.

**What failed:** Nothing.

**Cost:** A listing still gives such an entry its old type.

**Test:** `tombstones` in `crates/cli/tests/mount`, and `links::link_to_a_deleted_file_is_a_dangling_symbolic_link` in `crates/mount/tests/simulated`.
