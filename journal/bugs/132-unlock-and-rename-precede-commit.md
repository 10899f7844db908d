# An unlock or a rename succeeded before its data was committed

**Found by.** Three model testers: of the mount's write path, of the documented caveats, and of a studio's programs.

**Symptom.** An unlock left its holder's rewrite uncommitted. The next holder of a lock file read old data from the file that it protects. A file that was filled through a mapping and renamed had only zeros on other machines.

**Cause.** Each call had its own idea of what to commit. The unlock skipped a rewrite if any descriptor had ever written outside a lock, and ignored other files. The rename ignored mappings, and that of a directory its open files.

**Fix.** `publish_changes` writes mappings back and commits. The end of a write lock runs it, while the lock still holds, for each file that the holder, an ancestor or a descendant has changed.
It ends no rewrite of another file ([239](239-unlock-commits-half-written-rewrite.md)), and skips the mappings of ancestors ([241](241-unlock-fails-for-unrelated-mapping.md)).

**A rewrite that is still open.** A complete and a half-written rewrite send the same requests, so no commit can satisfy both this bug and 239. The next holder's read waits instead.
The unlock adds a mark to the lease of the rewritten file, and returns once a quorum has it. The mark is a range above all locks, at the hash of the lock file, and another at that of its directory and name, for programs that remove their lock file.
A holder on another mount lists a file's leases before its first `open`, `stat` or `read` under the lock. It waits while it finds its mark, and gets `EBUSY` after the busy timeout, except from [`stat`](399-busy-stat-makes-a-file-look-missing.md). No other process waits, and no lock does.
Python and the library check before each file's first freshness round under the lock, and fail as locked after their timeout.

These were rejected:

- The lock's lease outlasting the unlock by 2 s was a guess from timing, and is deleted. Without a bound, a daemon whose output is `> log` would block all other machines.
- A mark of the directory alone took all its locks for one. After a job with `> log` had committed to SQLite, `flock nightly.lock tar` failed on that log. A reviewer found it.
- An error at the unlock fails the same programs.
- The library's check on a mount would make its other processes wait too, and each directory under a cache lease would need a round for each lock.
- A mark on the lock file would make the check free. But a job that locks 10,000 HDF5 files with its log open would keep 10,000 leases.

**What remains.** The next holder reads the old contents:

- of an open rewrite, if it uses an earlier mapping or pin, is in Python or the library and the lock file was created again, or the grid is below feature level 1. Also if the rewritten file has a lock of its own, because a daemon's PID file would otherwise fail `open` for its rivals. Servers forget a mark at a restart, for up to 2 s, and a listing lacks it if at most f replies have one revision of the lease.
- of an ancestor's mapping. Its write-back failed unrelated unlocks in 241.
- of a mapped file that still has a lock, or has had one if the unlocked file is mapped too. See the quadratic cost below.

**Options.** Committing all files of the mount would make each SQLite transaction wait for any bulk copy. The first version also committed mapped files with locks of their own, which made `many_releases_do_not_block_the_write_back` quadratic: 1,200 unlocks each committed 200 files.
Ending every rewrite of the holder would publish half of a save whenever a library takes an unrelated lock.

**Cost.** An unlock takes a further commit for each such file, and can fail with its error. It takes a renewal for each new mark.
Under a lock, a holder's first use of each other file takes one more round trip. A holder cannot read the `> log` of a running program on another machine that has used the same lock, or the locks of over 8 files.

**Test.** `publications.rs` and `rewrite_marks.rs`. Expected failures: `next_holder_does_not_read_the_old_contents_of_a_file_with_its_own_lock`, `unlock_commits_the_mappings_of_an_ancestor` and `unlock_commits_a_mapped_file_that_is_still_locked`.
