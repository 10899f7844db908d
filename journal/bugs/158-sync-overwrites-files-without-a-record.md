# `sync` overwrites or deletes files for which it has no record

Found by a model tester (field reports, backup and admitted bugs).

**Symptom.** Work in the destination was lost with exit code 0: in a directory that the user had created or renamed, after one run with the disk unmounted, in another user's run, in a sync of one file, and whenever `--delete` met a file that was saved by rename.

**Cause.** A file without a record was protected only in a directory that a sync had finished, and never from `--delete`. A log was erased when another directory had its path.

**Fix.** Without `--force`, only a file whose record is current is replaced or removed. That includes every file below a removed directory. A log keeps the records of up to seven other directories that have had its path.

**Options.** Inheriting "was synced" from the parent fixes two of the five cases. Leaving only a root that was never synced unprotected misses one file, another user and an interrupted first run. Having no exception deleted the state instead.

**Cost.** The first sync over an older copy, and `--delete` of files that no sync wrote, need `--force`. Removing a directory reads the status of each file in it. Three existing tests and two mount tests gained `--force`.

**Tests.** `differing_file_without_a_record_is_refused`, `files_without_a_record_are_deleted_only_with_force`, `disks_that_share_a_path_keep_their_own_records`.
