# A dry run hid the removal of a file

Found by a model tester (backup).

**Symptom.** `sync --force --dry-run` printed only `create notes/` for a file that a directory replaces.

**Cause.** That removal was not reported.

**Fix.** It prints `delete notes` first.

**Cost.** None.

**Test.** `dry_run_lists_the_file_that_a_directory_replaces`.
