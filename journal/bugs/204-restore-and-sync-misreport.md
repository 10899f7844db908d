# A restore and `sync --delete` do other things than they report

Found by a model tester (administration and backup).

**Symptom.** A restore omitted a tombstoned file and exited with 0. `--keep-new` trashed a directory with the name of a link or of the target. `sync --delete` exited with 3 after it had removed a part of a local directory.

**Cause.** A tombstone gave the same error as a deletion before the snapshot. Two paths removed an entry without the rule for directories. Only finished entries counted as changes.

**Fix.** A file without a final version is named, and makes the exit code 1. Every path frees a name through `vacate_name`. A directory is checked whole before its first removal, and each removal counts.

**Options.** Such a file does not count as a failed entry, or no run would ever remove the new entries.

**Cost.** A restore of a tree with a tombstoned file never exits with 0.

**Tests.** `lost_files_are_named_and_prevent_no_removal`, `new_directories_stay_with_keep_new`, `files_without_a_record_are_deleted_only_with_force`.
