# `sync` to a path in a mount ignored a record lock on the same mount

Found by a model tester (review of fixes). A variant of [284](284-sync-to-mount-deletes-locked-file.md).

**Symptom.** `sync` exited with 0, and the `fsync` of the lock's holder then succeeded into the trash. SQLite uses such locks.

**Cause.** `sync` took only an `flock`, which does not conflict with an `fcntl` lock within one mount.

**Fix.** The second fix of 284, which also has the cost: `sync` also queries `F_OFD_GETLK`.

**Test.** `sync_to_a_mount_keeps_a_database_with_a_record_lock_and_its_neighbors`.
