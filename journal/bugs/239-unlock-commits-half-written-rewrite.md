# An unlock committed a half-written rewrite of another file

**Found by.** A model tester of the mount's latest fixes. Rank 1, a regression of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** A process opened a file with `O_TRUNC`, wrote half of it, and then logged under a lock or committed to SQLite. The half replaced the old contents, and stayed after a kill.
A launcher's unlock committed its child's empty output, and the rename of a directory committed an unfinished save below it.

**Cause.** A rewrite recorded every file that any process of the mount had locked at its start, and took each later lock of those files for the same lock. The rename of a directory used the rule for the rename of the file.

**Fix.** Neither the unlock of another file nor the rename of a directory ends a rewrite. The code that told an unlock by a call from one by an exit is deleted.

**Options.** Recording the lock's owner and grant fixes the first case only. A holder may open its output under a lock, release the lock and keep writing, and no request tells that from a complete rewrite.

**Cost.** A holder that rewrites a file, and unlocks a lock file before `close` or `fsync`, makes the next holder's read wait, as 132 describes.

**Test.** `publications.rs`: `unlock_leaves_a_rewrite_that_began_under_the_lock_of_another_process` and `rename_of_a_directory_commits_the_files_below_it_but_ends_no_rewrite`.

**In the suite:** `mount_rules_hold_for_large_asynchronous_and_cached_reads` failed in 2 of 9 runs before this fix, with an empty and a half-written file. Its saver and its updater are threads of one process on one mount,
which is this bug's trigger.
