# 294. `trash restore` omitted the write-ahead log of an open database

**Found by** a model tester of the fixes of trees, in the fix of bug 260.

**Symptom.** `rsync --delete` removed an open database's directory on its own mount. The restored database had 0 of 20 committed rows.

**Cause.** The mount held the database's lease, so the removal of `db-wal` counted as SQLite's own.

**Fix.** Only `-journal` files are skipped. SQLite removes a write-ahead log after a full checkpoint, so restoring it repeats pages that the database has.

**Second fix.** That put back the old log of a database that had left WAL mode. And a rollback journal that another process of the mount had removed in mid-transaction was still skipped.
The mount now passes the write-locked files on which the removing process holds a lock. Only their `-journal` and `-wal` files are skipped.

**What remains.** A program that removes its database's directory while it holds a write lock on that database sends the same requests as a commit, so its journal is skipped. So is one that is removed
from outside the mount's PID namespace, or through one NFS server, where all programs are one process. The journal stays in the trash.

**Cost.** None. It saves the round trip of [260](260-trash-restore-rolls-back-database.md).

**Tests.** `restored_tree_has_a_journal_only_if_its_database_has_not_removed_it`, `journal_is_restorable_unless_the_lock_holder_has_removed_it`. Expected failure: `journal_is_restorable_if_the_lock_holder_removes_its_database_too`.
