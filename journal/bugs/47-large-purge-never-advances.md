# Commands never finished the purge of a large tree

**Found by.** The model tester `scale`.

**Symptom.** With 20,000 expired files, each command spent its 3 s and freed nothing more, and the trash of other directories
was never reached.

**Cause.** A purge kept no position, so it reopened the deleted files first. The schedule was visited one record at a time,
from the earliest.

**Fix.** A purge walks depth first in pages of 64 records, deletes each directory when it leaves it, and every 0.5 s saves
its position in the directories that it is inside. The schedule visits eight directories at once.

**What failed.** Visiting the records of the schedule concurrently purged one directory several times, so they are grouped by
directory. A binary search for the first live file was rejected, because a file that was deleted by its capability would hide
live ones.

**Cost.** A new record type in directories, and about two versions of a directory a second during a long purge.

**Test.** `tree_purges::short_purges_free_a_tree_that_none_of_them_can_visit` and
`large_tree_does_not_delay_the_trash_of_another_directory` in `truckee-directory`.
