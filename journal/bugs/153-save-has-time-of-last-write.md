# A save had the time of its last write

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** Another machine built an output from the old contents between a save's last `write` and its `close`. Its `make` then kept that output for good.

**Cause.** Buffered writes become visible at their commit, but had the earlier time.

**Fix.** A rewrite gets the time at which its proposal is built, unless its program has set one. So do an edit in place and a new file, unless a `stat` or a lookup on their mount has shown the time of their last write.

**Options.** Without that exception the time of a new file would change after git's `fstat`, by which git decides that the file is unchanged. Committing at each `stat`, as NFS does, would make `ls` wait for others' writes and fail in an outage.

**What remains.** After such a `stat`, the time precedes the commit by about a second, or by an outage. No choice of the time closes the window: it is signed before the commit is visible.
On ext4 too, a build that reads its source before an edit and writes its output after it stays stale.

**Cost.** After a rewrite, an `fstat` before the first `close` or `fsync` shows an earlier time than one after it. Files that a program has open together can get their times in the order of their commits.

**Tests.** `rewrite_has_the_time_of_its_commit`, `edit_in_place_has_the_time_of_its_commit`, `commit_keeps_the_time_that_stat_has_shown`, and the expected failure `edit_in_place_has_the_time_of_its_commit_after_a_stat`.
