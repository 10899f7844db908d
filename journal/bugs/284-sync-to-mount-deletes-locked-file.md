# `sync` to a path in a mount removed a locked file

Found by a model tester (backup).

**Symptom.** The holder's `fsync` then succeeded into the trash.

**Cause.** Only a destination that was named as `ALIAS:path` had the checks for leases.

**Fix.** In a FUSE file system, `sync` holds a lock on a file while it removes or replaces it, and fails the entry if another program has one.

**Cost.** One lock for each such file. A tree can be removed up to a file with a `flock` on the same mount.

**Test.** `sync_to_a_mount_removes_no_locked_file`.

**Second fix.** On one mount, `flock` does not conflict with the record locks of SQLite, and a journal has no lock of its own. `sync` now also queries `F_OFD_GETLK`, which takes no lock: for the file, for each file whose name it extends, and before a removal for the whole tree and all files of its directory. That costs one query for each. Test: `sync_to_a_mount_keeps_a_database_with_a_record_lock_and_its_neighbors`.
