# `sync` and `syncfs` return before buffered writes are committed (open)

**Found by** a model tester of the mount's promises.

**Symptom.** A program writes through an open descriptor, and `syncfs` returns 0. A crash of the mount within the next second loses the write.

**Cause.** `fuse_sync_fs` returns 0 without a request unless the connection has `sync_fs`. The mount asks for `FUSE_HAS_SYNCFS`, which Linux 7.3 did not offer even to root.

**What was tried.** [A dirty page whose write-back waits](../mount-atomic-writes.md#syncfs), for which `syncfs` did not wait.

**Why it stays.** A call that the mount never sees is durable only if every write is committed in its call. Writes of 4 KiB then take [20 times as long](150-redirection-ignores-full-servers.md), and a rewrite
is no longer one version, so each killed save would leave a half-written file. That loss is worse than this one.

**Expected failure.** `unprivileged_syncfs_fails_during_an_outage`. It mounts in a user namespace, because a newer kernel may pass the call to root's mount.
