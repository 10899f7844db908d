# A mount that is killed during an invalidation does not exit (open)

**Found by.** A review of the fix for unlocks, and reproduced on real processes.

**Symptom.** After `SIGKILL` the mount's process stays, and calls on the mount block, until `umount -f`. No acknowledged data is lost.

**Cause.** An invalidation waits uninterruptibly for the reads and write-backs of its pages, which only the mount can answer. The waiting thread
holds `/dev/fuse` open, so Linux never aborts the connection.

**Fix.** None was built. The notification would have to come from a thread without that descriptor, but it is a write to it.

**What failed.** Nothing was tried.

**Cost.** None.

**Test.** `mappings::mount_that_is_killed_during_an_invalidation_exits` in `crates/cli/tests/mount` is an expected failure.
