# `trash restore` put an old write-ahead log beside a newer database

**Found by:** a model tester of the operator's tools. The first fix of [bug 294](294-restore-omits-live-write-ahead-log.md) caused it.

**Symptom:** A database in WAL mode was closed and replaced, and its directory was removed within 60 s. After the restore, SQLite turned the new database into the old one.

**Cause:** The restore took every `-wal` file, also one that SQLite had removed itself.

**Fix:** The second fix of 294 skips those.

**Second fix:** If a user removed a crashed database and its log, created another one, and removed the directory within 60 s, that log still returned. From feature level 1 on, a journal's trash record says whether
its database's name was free at the removal. A restore skips the journal if that name was removed later, not counting the first such removal unless the name was free. Only the directory's versions order these, and a tie keeps the journal.
The database's change time cannot tell a new file from a checkpoint during `rm -r`, and the record has no room for the database's identifier.

**Remains:** The earlier database has left no trash entry, because it was renamed or purged after its log's removal. `trash restore -r` also returns the log if the database's name is taken ([bug 406](406-recursive-restore-omits-journal-names.md)).

**Cost:** A flag at feature level 1. The removal of a journal reads one more key of its directory.

**Tests:** `journal_is_restorable_unless_the_lock_holder_has_removed_it`, `restored_tree_has_no_log_of_an_earlier_database`, `restored_tree_has_the_log_of_its_last_database_in_any_order_of_removal`.
Expected failure: `restored_tree_has_no_log_of_a_renamed_database`.
