# `sync` to a path in a mount removed a locked file

Found by a model tester (backup).

**Symptom.** The holder's `fsync` then succeeded into the trash.

**Cause.** Only a destination that was named as `ALIAS:path` had the checks for leases.

**Fix.** In a FUSE file system, `sync` holds a lock on a file while it removes or replaces it, and fails the entry if another program has one.

**Cost.** One lock for each such file. The rules for journals and other neighbours still need `ALIAS:path`, and a tree can be removed up to its locked file.

**Test.** `sync_to_a_mount_removes_no_locked_file`.
