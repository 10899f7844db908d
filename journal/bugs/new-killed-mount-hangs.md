# A mount that was killed during an invalidation did not exit

**Found by.** A review of the fix for unlocks, and reproduced on real processes.

**Symptom.** After `SIGKILL` the mount's process stayed, and calls on the mount blocked, until `umount -f`. No acknowledged data was lost.

**Cause.** An invalidation waits uninterruptibly for the reads and write-backs of its pages, which only the mount can answer. The waiting thread
holds `/dev/fuse` open, so Linux never aborts the connection.

**Fix.** The mount forks a process, `fuse-watchdog`, that sleeps until an idle thread of the mount has exited. It then has Linux queue the unanswered requests again,
and fails each with `ENOTCONN` until the mount is gone. That needs Linux 6.9. It cannot help if it is killed too, as with the mount's cgroup.

**What failed.** The hang could not be reproduced again for this fix, because in Linux 7.3 an invalidation's waits for reads and write-backs are killable.
The old code exits there too.

**Cost.** One idle process and one thread for each mount.

**Test.** `mappings::requests_fail_while_a_thread_of_a_killed_mount_remains` in `crates/cli/tests/mount` stops a thread at its exit with `ptrace`, and fails
without the watchdog. `mount_that_is_killed_during_an_invalidation_exits` beside it has the original case, and another test swaps its pages. Both pass on Linux 7.3 without the
watchdog, and have not been run with it on a kernel that hangs. `requests_fail_after_a_kill_of_the_mount_and_its_watchdog` is an expected failure.
