# An unlock or a rename succeeded before its data was committed

**Found by.** Three model testers: of the mount's write path, of the documented caveats, and of a studio's programs.

**Symptom.** An unlock left its holder's rewrite uncommitted. The next holder of a lock file read old data from the file that it protects. A file that was filled through a mapping and renamed had only zeros on other machines.

**Cause.** Each call had its own idea of what to commit. The unlock skipped a rewrite if any descriptor had ever written outside a lock, and ignored other files. The rename ignored mappings, and that of a directory its open files.

**Fix.** `publish_changes` writes mappings back and commits. The end of a write lock runs it, while the lock still holds, for each file that the holder, an ancestor or a descendant has changed.
It ends no rewrite of another file ([239](239-unlock-commits-half-written-rewrite.md)), and skips the mappings of ancestors ([241](241-unlock-fails-for-unrelated-mapping.md)).

**Options.** Committing all files of the mount would make each SQLite transaction wait for any bulk copy. The first version also committed mapped files with locks of their own, which made `many_releases_do_not_block_the_write_back` quadratic: 1,200 unlocks each committed 200 files.
Ending every rewrite of the holder would publish half of a save whenever a library takes an unrelated lock.

**Cost.** An unlock takes a further commit for each such file, and can fail with its error. It also drops the cached pages of the holder's writable mappings.

**Test.** `publications.rs`.
