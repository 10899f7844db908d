# A lock did not refresh the kernel's size

**Found by.** The model testers `mount` and `studio`; another model tester found the lost store.

**Symptom.** Under a lock, `sendfile` gave short or padded copies, a mapping raised `SIGBUS`, an append reported a wrong offset,
`RWF_APPEND` overwrote another mount's record, and a store past the old size was cut off at its write-back.

**Cause.** Linux takes all of these from its own size of the inode, and sends no request for it. The lock only discarded replies
with larger sizes.

**Fix.** If another client has changed the file since the inode's size was last known to be right, the lock starts a thread that
calls `statx` on a name in the mount's root. Only that thread's lookup resolves the name, to the locked inode. The kernel adopts
the size of the reply, and `statx` shows that it has. The thread first drops its descriptors, so that it cannot keep a killed
mount's connection open.

**What failed.** `FUSE_NOTIFY_STORE` was rejected after reading `fuse_notify_store`: it cannot lower a size, and it overwrites a
byte of a page that may be dirty.

**Cost.** Such a lock takes a thread and two local requests more, and fails with `ENOLCK` if the mount point no longer leads to
the mount.

**Test.** `lock_sizes.rs` in `crates/cli/tests/mount`.
