# A killed `rm -r` leaves its tree open, and a killed `cp -r` blocks listings

**Found by:** a model tester of the directories. **Partly fixed.**

**Symptom:** After a killed `rm -r`, the removed tree accepted files for days, and every command took 3 s more. So did every command after a complete `rm -r` of 3,050 directories.
After a killed `cp -r`, a listing took up to 420 s.

**Cause:** An intent does not say how old it is, so each reader waits 3 s for each dead transaction. A command's purge has 3 s in all, and so never aborts one. The closure also saved no position.

**Fixed:** A closure that has run for 1 s schedules the directories that it has not reached. A file that is put into the open tree now keeps its retention period (bug 172).

**Next to try:** Put the grid's time into the transaction's identifier, and abort an older one at once. The clock then only chooses when to abort. A deadline for each read of a directory would need no clock,
but would still cost 3 s for each directory, and so not help a command's purge.

**Tests:** `short_purges_finish_checking_a_large_removed_tree` in `crates/directory/tests/simulated/subtree_states.rs`. The expected failure is `short_purges_close_a_tree_whose_removal_crashes_at_any_point`.
