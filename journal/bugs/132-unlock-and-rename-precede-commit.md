# An unlock or a rename succeeded before its data was committed

**Found by.** Three model testers: of the mount's write path, of the documented caveats, and of a studio's programs.

**Symptom.** An unlock left its holder's rewrite uncommitted. The next holder of a lock file read old data from the file that it protects. A file that was filled through a mapping and renamed had only zeros on other machines.

**Cause.** Each call had its own idea of what to commit. The unlock skipped a rewrite if any descriptor had ever written outside a lock, and ignored other files. The rename ignored mappings, and that of a directory its open files.

**Fix.** `publish_changes` writes mappings back and commits. The end of a write lock runs it, while the lock still holds, for each file that the holder, an ancestor or a descendant has changed.
It ends no rewrite of another file ([239](239-unlock-commits-half-written-rewrite.md)), and skips the mappings of ancestors ([241](241-unlock-fails-for-unrelated-mapping.md)).

**What remains.** The next holder reads the old contents of a rewrite that is still open at the unlock. A complete and a half-written rewrite send the same requests, so no commit can satisfy both this bug and 239.

For a time the lock's lease outlasted such an unlock by up to 2 s. That was a guess from timing: it hid the fault if the `close` was quick, and showed it under load. It is deleted, since no exact form of it is safe:

- A wait until the rewrite's end or next write has no bound. A daemon whose output is `> log`, and which logs a line under the lock, would block all other machines while it is idle.
- An error at the unlock fails the same programs.
- A wait in the next holder's read of that file is exact. But each `open`, `stat` and read under a lock would need a round for a new mark on the file's lease, in mounts and in the library, and would fail if that round did. That is a change of the protocol, and was not built.

**Options.** Committing all files of the mount would make each SQLite transaction wait for any bulk copy. The first version also committed mapped files with locks of their own, which made `many_releases_do_not_block_the_write_back` quadratic: 1,200 unlocks each committed 200 files.
Ending every rewrite of the holder would publish half of a save whenever a library takes an unrelated lock.

**Cost.** An unlock takes a further commit for each such file, and can fail with its error.

**Test.** `publications.rs`. Expected failures: `unlock_commits_the_open_rewrite_that_its_lock_protects` and `next_holder_reads_a_rewrite_that_is_closed_just_after_the_unlock`.
