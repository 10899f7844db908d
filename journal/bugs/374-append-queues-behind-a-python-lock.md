# 374. An append queued behind a Python lock

**Found by** a model tester of the fixes of snapshots and locks, as a regression from the fix of bug 313.

**Symptom.** An append waited for another client's Python lock for up to 7.5 s, instead of 0.5 s. If the holder removed the file meanwhile, the append succeeded and went to the trash. Another thread's `lock(timeout=0)` waited behind it.

**Cause.** A Python lock publishes no ranges, so it looked like a mount's append.

**Fix.** An exclusive lease states its purpose: a single edit, an open writer or a lock. A lock is the default. No edit queues behind a lock, and a queued one fails once it sees one, which it checks every 0.5 s.
A write at an offset and a truncation now queue too, but only behind single edits. The same purpose ends the Samba read failure of [199](199-retry-profile-and-samba-reads.md).

**Options.** Publishing a range for the lock would make a mount's truncating `open` wait for it without a timeout. A special range for appends would do that to mounts of release 0.3.0.
The purpose is three bits of `range_serial`, which that release only compares, so it needs no feature level. A lease with none of them is unknown: an append queues behind it, and `F_GETLK` reports it.

**Cost.** A lock under an unlocked writer's lease can take one more round trip. A write at an offset beside appends can fail after the client's timeout instead of 0.5 s. A lock that is held for under 0.5 s can still pass unseen, as before 313.

**Tests.** `lease_purposes.rs` and `test_append_does_not_outlast_a_lock_under_which_its_file_is_removed`.

**Expected failure.** `queued_append_fails_after_a_lock_under_which_its_file_is_removed`, for such a short lock.
