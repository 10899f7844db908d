# A restore replaced files in a directory that had left its target

Found by a model tester (backup).

**Symptom.** An artist moved a directory away during a restore. Its files that had been saved by rename still went back to the snapshot's.

**Cause.** Only edits in place checked the path. Insertions, renames and removals did not, in `sync` either.

**Fix.** Both commands bind each directory's handle to its path, and every such change through that handle checks the path first. A check in each caller had already been forgotten four times.

**Cost.** One round trip for each new, moved or removed entry. As in a system call, the lookup precedes the commit.

**Test.** `restore_replaces_no_file_in_a_directory_that_has_left_the_target`.
