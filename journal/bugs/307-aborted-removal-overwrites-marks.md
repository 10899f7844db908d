# An aborted tree removal overwrites the marks of a committed one

**Found by:** a model tester of the fixes of trees, in the fix of [bug 155](155-bulk-commands-displace-files-in-use.md).

**Symptom:** A `sync --delete` is paused in its transaction, and a second run removes the same tree. The first resumes and exits with 3. After `trash restore`, which exits with 0, 16 of 20 sampled files refuse every write.

**Cause:** `write_file_intent` puts the aborted transaction's ID on a file that is already replaced, and the abort leaves it replaced under that ID. `clear_mark` clears only the committed transaction's ID, and ignores `Rejected`.

**Fix:** A file that stays replaced keeps the ID of the transaction that has displaced it, whatever commits on top. The guard is in `commit_with_state`, so it also covers a paused
removal, replacement or conditional rename of one file, and keeps the label of `recode`. A restore clears a mark with its ID whether that is pending or final.

| Option | Why not |
|---|---|
| Write nothing to a replaced file | That write also checks the version and the leases |
| A restore clears marks of any ID | A paused restore would clear those of a later removal |

**Cost:** None. A `trash restore` of one file still writes its own ID, so the symptom remains if that command is paused across both another restore of the file and a removal of its tree.

**Test:** `restored_file_is_writable_after_a_paused_change_has_overlapped_the_tree_removal`.
The expected failure for the paused restore is `restored_file_is_writable_after_a_paused_restore_has_overlapped_the_tree_removal`.
