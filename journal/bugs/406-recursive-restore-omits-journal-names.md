# 406. `trash restore -r` silently omitted names that end in `-journal` or `-wal`

**Found by** a model tester of the latest fixes. The second fix of [bug 342](342-restored-log-overwrites-replaced-database.md) caused it.

**Symptom.** The command exited with 0 and left out a text file `travel-journal` after two saves of `travel`, a directory `lab-journal`, and the log of a database that had been restored by its identifier. That database lacked a committed row.

**Cause.** The rule counted the later trash entries of the shorter name. It checked neither their types, nor whether the restore would put one of them back.

**Fix.** It applies only to regular files, and only if the database's name is free, so that the same restore brings the later database.

**Cost.** One lookup for each such name. If the name is taken, a log returns as it did in release 0.3.0, even beside a later database. That remains of bug 342: the record has no room for the database's identifier, so it cannot tell that one from the restored original.
A regular file that only has such a name is still skipped together with a later file of the shorter name. A restore by name, or a second `-r`, puts it back.

**Test.** `journal_is_restorable_unless_a_later_database_is_restored_with_it`.
