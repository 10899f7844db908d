# `trash restore` put an old write-ahead log beside a newer database

**Found by:** a model tester of the operator's tools. The first fix of [bug 294](294-restore-omits-live-write-ahead-log.md) caused it.

**Symptom:** A database in WAL mode was closed and replaced, and its directory was removed within 60 s. After the restore, SQLite turned the new database into the old one.

**Cause:** The restore took every `-wal` file, also one that SQLite had removed itself.

**Fix:** The second fix of 294 skips those.

**Remains:** If a user removes a crashed database and its log, creates another one, and removes the directory within 60 s, that log still returns with it. The trash does not record when a file got its name,
and the database's change time cannot tell that from a checkpoint during `rm -r`.

**Cost:** None.

**Test:** `journal_is_restorable_unless_the_lock_holder_has_removed_it`. Expected failure: `restored_tree_has_no_log_of_an_earlier_database`.
