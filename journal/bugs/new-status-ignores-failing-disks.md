# `status` ignored idle disks that fail every write

**Found by.** A model tester.

**Symptom.** With `EIO` from the disks of eight of ten idle servers, `status` said "10 up" and exited with 0.

**Cause.** The disk test took an error for a completed write, and an idle store has no write of its own to fail.

**Fix.** The server reports the test's error, which makes it `hung`, and repeats the test every second until it succeeds. A lack of space,
inodes, descriptors, memory or permission does not count, because the store's open files still work.

**What failed.** Nothing.

**Cost.** None. As for a disk that hangs, the answer can be 10 s old.

**Test.** `status::first_status_finds_idle_disks_that_fail_writes` in the manager's scenarios. It fails without the fix.
