# A late release removed the next lock, and many releases deadlocked the mount

**Found by.** The model testers `mount` and `review`.

**Symptom.** Two processes held `LOCK_EX` at once. When a process that had locked 200 mapped files exited, every later `msync` on
the mount hung.

**Cause.** The release listed its locks, waited for a write-back, and removed them by owner. That owner is a kernel address, which
the next `open` had reused. The reply to `RELEASE` also waited for that write-back, which needs one of the 64 background requests
that the releases occupied.

**Fix.** The removal selects the locks by descriptor, inside the event that removes them. `RELEASE` is answered first, since no
call waits for it. At most 64 files are written back at once, so that they cannot occupy every blocking thread.

**What failed.** Treating the same owner on another descriptor as a conflict was rejected, because FUSE does not tell an open file
description lock from a process's.

**Cost.** None.

**Test.** `lock_ends::late_release_keeps_the_lock_of_a_new_descriptor_with_the_same_owner` (simulated) and
`releases::many_releases_do_not_block_the_write_back` (processes).
The second needs 3.3 GiB of disk, mostly because its twelve logs grow to 192 MiB. Its timeout on a loaded machine showed [another bug](new-lock-renewals-fill-queues.md).
