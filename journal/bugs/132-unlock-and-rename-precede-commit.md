# An unlock or a rename succeeded before its data was committed

**Found by.** Three model testers: of the mount's write path, of the documented caveats, and of a studio's programs.

**Symptom.** An unlock left its holder's rewrite uncommitted. The next holder of a lock file read old data from the file that it protects. A file that was filled through a mapping and renamed had only zeros on other machines.

**Cause.** Each call had its own idea of what to commit. The unlock skipped a rewrite if any descriptor had ever written outside a lock, and ignored other files. The rename ignored mappings, and that of a directory its open files.

**Fix.** `publish_changes` writes mappings back and commits. The end of a write lock runs it, while the lock still holds, for each file that the holder, an ancestor or a descendant has changed.
It ends no rewrite of another file ([239](239-unlock-commits-half-written-rewrite.md)), and skips the mappings of ancestors ([241](241-unlock-fails-for-unrelated-mapping.md)).

A rewrite that the holder has written under the lock keeps the lock's lease instead, until it is committed. So a `close` that directly follows the unlock precedes the next holder. A further write or 2 s end that wait, once for each rewrite.

**What remains.** The next holder reads the old contents of a rewrite that stays open for longer. A complete and a half-written rewrite send the same requests, so no commit can satisfy both this bug and 239.
An unlimited wait would block a farm for as long as one job keeps an output open whose header it wrote under the lock.
The exact fix is a wait in the next holder's read of that file. It needs a mark on the file's lease, and one more round for each file that any lock holder opens. It was not built.

**Options.** Committing all files of the mount would make each SQLite transaction wait for any bulk copy. The first version also committed mapped files with locks of their own, which made `many_releases_do_not_block_the_write_back` quadratic: 1,200 unlocks each committed 200 files.
Ending every rewrite of the holder would publish half of a save whenever a library takes an unrelated lock.

**Cost.** An unlock takes a further commit for each such file, and can fail with its error. Other machines can wait 2 s longer for a lock.

**Test.** `publications.rs`.
