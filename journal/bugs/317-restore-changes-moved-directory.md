# A restore changes a directory that has left its target

**Found by:** a model tester of the fixes of trees, as a variant of [bug 273](273-restore-replaces-files-in-moved-directory.md). **Open;** no fix has been built yet.

**Symptom:** `show/work` is moved out of the target during a restore. The restore then takes all of its 506 remaining files, and exits with 0. In another run, it put 476 removed files back into a moved directory.

**Cause:** `Location.parent` comes from the scan, and is not bound to its path. A rename checks only its destination's path, and `restore_entry` checks none.

**Next to try:** Bind the scan's handles to their paths, and check the source's path in `rename_listed_entry` and `restore_entry`.

**Expected failure:** `restore_takes_no_file_from_a_directory_that_has_left_the_target` in `crates/cli/tests/sync/open_bugs.rs`. The files that return from the trash have no test.
