# A restore over the existing files was not detected

**Found by** the model tester `store`.

**Symptom.** Five servers were restored with `cp -a BACKUP/. DATA/`. None noticed, and a read returned the version before an acknowledged write.

**Cause.** The only local evidence was the log's creation time, which a write into the existing inode keeps.

**Fix.** Before it opens the store, the server compares two more times. A restore that preserves times leaves the log with a change time after its
modification time. Any other rewrites `boot-history`, whose modification time the server now sets to its creation time. The finding is saved before the
log is written, so a failed start does not erase it.

**What failed.** Recording the inode of `boot-history` was rejected: it misses a backup from the current boot. A tool that rewrites only the log and the
volumes, without their times, still counts as a block-level snapshot.

**Cost.** `chown` of a stopped server's log counted as a restore, until [a later fix](new-chown-counts-as-restore.md).

**Test.** `restore_over_the_existing_files_is_detected_once` in `crates/cli/tests/old_disks.rs`. It fails with the fix reverted.
