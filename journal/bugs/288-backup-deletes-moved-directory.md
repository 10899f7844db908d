# `sync --delete` removes a directory that moves within the source during the run (open)

Found by a model tester (backup).

**Symptom.** The backup has the directory at neither path, and the exit code is 0. It is in the backup's trash, and the next run copies it again.

**Cause.** The new parent was listed before the move, and the old one after it. A source in a snapshot is not affected.

**Not built yet.** Deleting nothing once any source directory has changed would never delete in a busy tree. Next: before the removals, list the changed directories again, and copy their new entries.

**Test.** `backup_keeps_a_directory_that_is_moved_during_the_sync`, an expected failure.
