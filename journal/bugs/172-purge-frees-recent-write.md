# A purge freed a file that had just been written

**Found by:** model testers of the directories and of the admitted limits.

**Symptom:** A removed file can be written through a descriptor or a link, and should then last another retention period. It was deleted at once in three ways:
by `trash purge` without `--all`; when its program closed it during a purge; and when an earlier command had checked it before the write.

**Cause:** The check of the change time belonged to one kind of walk. `trash purge` used the other. A file that was open skipped the check and relied on the claim, one round trip later.
The deleting walk checked nothing, and deleted whichever version it met.

**Fix:** The retention period is a parameter of every walk. An open file ends the purge at once. The deleting walk reads each file's status, checks it, and deletes on condition of that version.

In the third case the purge has claimed the tree by the time that it meets the file, so at first `trash restore` could not reach that. A transaction now moves its record from the frozen directory to a trash entry of its own,
and gives it an empty version. A stalled expiry then loses its conditional deletion, or finds the record gone. `trash purge --all` must delete unreadable files too, so it has no condition, and its claim excludes the move instead.

| Option | Why not |
|---|---|
| Withdraw the claim | Part of the tree is deleted, and a concurrent `trash purge --all` would delete a restored file |
| Record the move only beside the tree's entry, without a transaction | The purge of an enclosing tree would still find the file in the frozen directory |
| Rely on the change time to stop a stalled purge | A lock sets none, and a purge can stall for a whole period |
| Check the whole tree in one command | A command has 3 s, so a large tree would never be freed (bug 47) |

**Cost:** Two more round trips for each file that an expiry deletes. The move needs feature level 1 and a retention above zero. `trash purge --all` pays nothing.

**Tests:** `resumed_purge_keeps_a_file_that_was_written_after_its_check` and `file_that_is_written_and_closed_during_a_purge_stays_restorable` in `crates/directory/tests/simulated/tree_purges.rs`, and
`purge_without_all_keeps_a_file_that_was_written_after_its_expiry` in `crates/cli/tests/admin_risks.rs`. For the move: `file_that_was_written_after_its_check_gets_its_own_trash_entry`, `stalled_purge_deletes_no_file_that_was_split_off_and_restored` and `split_that_crashes_at_any_point_leaves_one_trash_entry`.
