# A killed `rm -r` leaves its tree open, and a killed `cp -r` blocks listings

**Found by:** a model tester of the directories.

**Symptom:** After a killed `rm -r`, the removed tree accepted files for days, and every command took 3 s more. So did every command after a complete `rm -r` of 3,050 directories.
After a killed `cp -r`, a listing took up to 420 s.

**Cause:** An intent does not say how old it is, so each reader waits 3 s for each dead transaction. A command's purge has 3 s in all, and so never aborts one. The closure also saved no position.

**Fix:** A closure that has run for 1 s schedules the directories that it has not reached. A file that is put into the open tree now keeps its retention period (bug 172).

A transaction's identifier has its start time, and whoever meets one that is 10 s old aborts it at once. The clock only chooses when to abort.

| Option | Why not |
|---|---|
| A deadline for each read of a directory | It needs no clock, but still costs 3 s for each directory, and so does not help a command's purge |
| The time in the decision record's metadata | One more read for each waiter, and a write to a path has no record |
| Abort at an age of 3 s | A distant client's transactions would never outlast a waiter |

**Cost:** An identifier has 24 fewer random bits. A write to a path needs a recent reading of the servers' clocks. Identifiers of 0.3.0 have no time, so feature level 0 still waits.

**Tests:** `short_purges_finish_checking_a_large_removed_tree` in `crates/directory/tests/simulated/subtree_states.rs`. Also `short_purges_close_a_tree_whose_removal_crashes_at_any_point` there, and `settled_listing_waits_for_no_expired_transaction` in `faults.rs`.
