# 374. An append queues behind a Python lock (open)

**Found by** a model tester of the fixes of snapshots and locks, as a regression from the fix of bug 313.

**Symptom.** An append waits for another client's Python lock for up to 7.5 s, instead of 0.5 s. If the holder removes the file meanwhile, the append succeeds and goes to the trash. Another thread's `lock(timeout=0)` waits behind it.

**Cause.** A Python lock publishes no ranges, so it looks like a mount's append.

**Why that fix stays.** Without it, most appends fail beside any mount that keeps appending, and the same loss was possible within 0.5 s.

**Options, none built.** Publishing a range for the lock would also make a mount's truncating `open` wait for it without a timeout, where it now fails with `EBUSY`. A mark on the lease of a mount's append would be exact, and would serve [bug 199](199-retry-profile-and-samba-reads.md) too.

**Expected failure.** `test_append_does_not_outlast_a_lock_under_which_its_file_is_removed`.
