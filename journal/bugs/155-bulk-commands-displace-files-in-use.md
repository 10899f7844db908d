# `recode`, a restore and `sync` displace files that are in use

Found by a model tester (backup and design).

**Symptom.** `recode` under an open SQLite database lost 20 of 20 later commits, and a restore that trashed `db-wal` lost 20 of 40. A lock had two holders. A save into a file that `sync --delete` had removed succeeded into the trash.

**Cause.** The commands used the renames and removals of POSIX, which ignore shared leases and directories, and leave an unlinked file writable. A lock ignored the "replaced" mark.

**Fix.** The commands use `Directories::to_bulk`. Every displacement and rename through it checks the leases of the entry, of all files below it, and of the files whose names it extends. A removed file gets the "replaced" mark too, in a write that the servers refuse under any lease. That transaction has a label in its ID, for which locks fail with `ESTALE`. Nothing is removed from a directory that has a leased file.

**Options.** See [bulk-commands](../bulk-commands.md).

**Cost.** The removal of a file is a transaction instead of one directory write. A directory with removals costs one lease query for each of its files, and a moved or removed directory one for each file below it. A refusal takes 5 s. A lock that is taken below a directory after its check is not noticed.

**Tests.** `sync/leases.rs`, and `descriptor_of_a_recoded_file_can_only_read`. `removal_fails_or_the_racing_lock_is_refused` races a lock with the transaction, and `file_of_a_removed_directory_refuses_writes` is an expected failure.
