# `recode`, a restore and `sync` displace files that are in use

Found by a model tester (backup and design).

**Symptom.** `recode` under an open SQLite database lost 20 of 20 later commits, and a restore that trashed `db-wal` lost 20 of 40. A lock had two holders. A save into a file that `sync --delete` had removed succeeded into the trash.

**Cause.** The commands used the renames and removals of POSIX, which ignore shared leases and directories, and leave an unlinked file writable. A lock ignored the "replaced" mark.

**Fix.** The commands use `Directories::to_bulk`. Every displacement and rename through it checks the leases of the entry, of all files below it, and of the files whose names it extends. A removed file gets the "replaced" mark too, in a write that the servers refuse under any lease. That transaction has a label in its ID, for which locks fail with `ESTALE`. Nothing is removed from a directory that has a leased file.

**Options.** See [bulk-commands](../bulk-commands.md).

**Cost.** The removal of a file is a transaction instead of one directory write. A directory with removals costs one lease query for each of its files, and a moved or removed directory one for each file below it. A refusal takes 5 s.

**Tests.** `sync/leases.rs`, and `descriptor_of_a_recoded_file_can_only_read`. `removal_fails_or_the_racing_lock_is_refused` races a lock with the transaction.

## A lock or a save just after the check

**Symptom.** A directory was checked and then removed. A lock, a save or a new file in between went to the trash with it, and so did every later write through a descriptor.

**Fix.** One transaction closes every directory and marks every file of the tree, each on the condition that `sync` has checked. A restore clears the marks before its commit. The leases of a journal's main file are checked again after the journal's mark.

| Option | Why not |
|---|---|
| Remove bottom-up, one transaction for each file | A late lock or a kill leaves half a tree, and the trash has an entry for each file |
| Remove the tree, mark its files, and restore it after a refusal | The lock holder's directory vanishes meanwhile, and a kill leaves it in the trash |
| Marks without a transaction | A kill leaves visible files unwritable |
| Encrypt the record's secret into each mark | Any file's writer could commit a removal that has marked only some files |
| **A record whose key is the transaction's ID, and an ID that is a hash of the commit key** | Chosen. A file's reader can abort, as its shared lease already could |

**Cost.** One write for each file of a removed tree, and another for its restore, which fails while one of those files is unavailable. A new suffix and record, so feature level 0 keeps the old behaviour.

**Remains.** A directory's other files are checked once, before its first removal. A lock that follows does not stop the removal of an unrelated name beside it, though that file then refuses writes.
Both commands therefore check again after the removals, and fail with a message that points to the trash (`lock_that_is_taken_during_the_removals_beside_it_is_reported`). That doubles those lease queries.
Preventing it needs a condition on every other file in each removal, which costs the square of the directory's size, or their exclusive leases, which stop every writer there.
Expected failure: `lock_stops_the_removals_beside_it_that_have_not_begun`.

**Tests.** `tree_removal_fails_or_the_racing_lock_save_or_creation_is_refused`, `file_of_a_removed_directory_refuses_writes_until_it_is_restored`, `journal_is_not_removed_under_a_racing_lock_on_its_main_file`, and those for crashes and a forged commit in `crates/directory/tests/simulated/bulk.rs`.
