# A restore changes a directory that has left its target

**Found by:** a model tester of the fixes of trees, as a variant of [bug 273](273-restore-replaces-files-in-moved-directory.md).

**Symptom:** `show/work` is moved out of the target during a restore. The restore then takes all of its 506 remaining files, and exits with 0. In another run, it put 476 removed files back into a moved directory.

**Cause:** `Location.parent` comes from the scan, and is not bound to its path. A rename checks only its destination's path, and `restore_entry` checks none.

**Fix:** The restore records the entry of each scanned directory, and updates it when it moves one itself. Every move, also out of the trash, first checks the entries from the file's directory up to the target.
A failed check is repeated once the restore's own moves have ended. A file below a directory that stays in the trash is copied, also if a killed `rm -r` has left its own directory open.

**Options:** A path from the scan would be outdated by the restore's own moves. Copying the file instead of failing would end its links if the directory has only moved within the target.

**Cost:** One round trip for each move, with a request for each directory above the file. As for the destination, a move in the few round trips after the check is not noticed.

**Tests:** `restore_takes_no_file_from_a_directory_that_has_left_the_target`, `restore_takes_no_trash_entry_of_a_directory_that_has_left_the_target`.
