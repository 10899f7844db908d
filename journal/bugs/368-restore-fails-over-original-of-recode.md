# `snapshot restore` never finished over the restored original of a recoded file

**Found by:** a model tester of the fixes of trees. The fix of [bug 165](165-links-read-recoded-file.md) caused it.

**Symptom:** The snapshot had the copy, and the original had returned to its path. Every restore failed with a false conflict, and removed no new entry.

**Cause:** `is_in_snapshot` read the original in the snapshot, where it has the mark of `recode`, and passed on `Error::Replaced`.

**Fix:** That error means that the snapshot's tree does not own the file.

**Cost:** None.

**Test:** `recoded_copy_replaces_its_restored_original`.
