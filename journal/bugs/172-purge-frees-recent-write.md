# A purge freed a file that had just been written

**Found by:** model testers of the directories and of the admitted limits.

**Symptom:** A removed file can be written through a descriptor or a link, and should then last another retention period. It was deleted at once in three ways:
by `trash purge` without `--all`; when its program closed it during a purge; and when an earlier command had checked it before the write.

**Cause:** The check of the change time belonged to one kind of walk. `trash purge` used the other. A file that was open skipped the check and relied on the claim, one round trip later.
The deleting walk checked nothing, and deleted whichever version it met.

**Fix:** The retention period is a parameter of every walk. An open file ends the purge at once. The deleting walk reads each file's status, checks it, and deletes on condition of that version.

**What remains:** In the third case the purge has claimed the tree by the time that it meets the file. The file stays for its period, and links and descriptors reach it, but `trash restore` does not.

| Option | Why not |
|---|---|
| Withdraw the claim | Part of the tree is deleted, and a concurrent `trash purge --all` would delete a restored file |
| Give the file its own trash entry | A frozen directory cannot record that it no longer owns the file, so another purger, or one of 0.3.0, would delete it after its restore. It needs a new record and a feature level, and is the next thing to try |
| Check the whole tree in one command | A command has 3 s, so a large tree would never be freed (bug 47) |

**Cost:** One more round trip for each file that an expiry deletes. `trash purge --all` pays nothing.

**Tests:** `resumed_purge_keeps_a_file_that_was_written_after_its_check` and `file_that_is_written_and_closed_during_a_purge_stays_restorable` in `crates/directory/tests/simulated/tree_purges.rs`, and
`purge_without_all_keeps_a_file_that_was_written_after_its_expiry` in `crates/cli/tests/admin_risks.rs`. The expected failure is `tree_stays_restorable_if_a_file_was_written_after_its_check`.
