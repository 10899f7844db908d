# An unlock succeeded after a refused store

**Found by.** A model tester of the mount's latest fixes. Rank 2, a gap in the fix of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** Two machines kept a counter mapped, and incremented it under a lock file. It was 4 after 6 or 7 successful unlocks of 8.

**Cause.** The first machine's write-back kept the exclusive lease until its mapping ended, so the second machine's pages waited and were then refused. A refused write-back leaves nothing to commit, so the unlock saw no failure.

**Fix.** The unlock releases the lease of each mapped file that it has committed. It fails once for a drop that no call on that file has reported, also one from an earlier write-back.

**Options.** The first fix compared the drop count before and after the unlock's own write-back, and left the machines unable to take turns.
Releasing the leases of unmapped descriptors too would end the exclusion of every writer whose process also uses SQLite.

**Cost.** An unlock also fails for a refused store that its lock was not meant to protect. After an unrelated unlock, another machine can write a mapped file, as it can before the first write-back.

**Test.** `mounts_take_turns_at_a_counter_that_both_keep_mapped` on real mounts; `unlock_reports_a_refused_store_into_another_file` and `unlock_reports_a_store_that_an_earlier_write_back_has_lost`.
