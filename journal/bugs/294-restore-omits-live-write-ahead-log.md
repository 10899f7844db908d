# 294. `trash restore` omitted the write-ahead log of an open database

**Found by** a model tester of the fixes of trees, in the fix of bug 260.

**Symptom.** `rsync --delete` removed an open database's directory on its own mount. The restored database had 0 of 20 committed rows.

**Cause.** The mount held the database's lease, so the removal of `db-wal` counted as SQLite's own.

**Fix.** Only `-journal` files are skipped. SQLite removes a write-ahead log after a full checkpoint, so restoring it repeats pages that the database has.

**What remains.** A database that leaves WAL mode, is changed and is then removed within 60 s gets its old log back. A rollback journal that another process of the mount removes in mid-transaction is still skipped. Both need the remover's process, which the directory layer does not know.

**Cost.** None.

**Test.** `restored_tree_has_a_journal_only_if_its_database_has_not_removed_it`.
