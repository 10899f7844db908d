# A backup lost a directory that moved within its source during the run

Found by a model tester (backup).

**Symptom.** The source had the directory throughout. `sync --delete` removed it from its old path, did not copy it to the new one, and exited with 0.

**Cause.** The walk lists directories at different times. An entry that moves from a later one to an earlier one is in neither listing.

**Fix.** The overlap search already lists the source before the walk. It now keeps a hash of each entry's identity, which the walk removes. If any remain, a scan looks for them. One that still exists has moved, so `sync` walks again, up to three times in all, and then fails the entry. It removes only what was extra in every walk, because a later walk can miss another entry.

| Option | Why not |
|---|---|
| Remove nothing if a source directory has a new version | A busy source would fail every night |
| Fail for each missed entry | So would a farm that moves finished frames, and the entry would still have no copy |
| `--snapshot` in the manual | The backup machine would need a manager's credential or a schedule, and a local source has none |

**Cost.** About 16 bytes for each source entry. One more listing of the source if an entry has disappeared during the walk, and one more walk if it has moved.

**Second fix.** The scan does not find an entry that moves again, or that is replaced after its move. To any listing that equals a removal and a new entry. So `--delete` keeps the copy of every entry that the
first scan has seen and no walk has listed. That costs 16 more bytes for each entry, and an entry that is removed during a run keeps its copy until the next one.

**Remains.** An entry that moves during the first scan and again during the walk is in no listing before the removal. No sequence of listings excludes that; `--snapshot` does.
Keeping only the extra entries of directories that have changed during the run does not suffice, since the entry may have left its copy's directory before the run.

**Tests.** `entries_that_move_during_a_backup_are_copied_to_their_new_paths`, `local_directory_that_moves_during_an_upload_is_copied_to_its_new_path`. `new_and_removed_entries_of_a_busy_source_neither_fail_nor_repeat_the_walk` checks that other changes fail nothing. `file_that_moves_and_is_replaced_during_an_upload_keeps_a_copy` checks the second fix.
`file_that_moves_during_the_first_scan_and_the_walk_keeps_a_copy` is the expected failure for what remains. It stops the command with `strace` before each listing.
