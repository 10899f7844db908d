# A mount changed attributes after it had lost its lock

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** A paused worker's `setxattr` replaced the value that the lock file's next holder had set.

**Cause.** Only data, renames and removals checked the mount's locks.

**Fix.** `setxattr`, `removexattr`, `chmod`, `chown` and `utimens` renew them first, and carry their expiry. A buffered change is checked like a write. A file that is being created stays exempt, and so does the `O_TRUNC` of an empty file, which opens a lock file.

**Cost.** One more round trip for each such call while the mount holds a write lock.

**Test.** `lost_lock_stops_changes_of_attributes`.
