# A save had the time of its last write

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** Another machine built an output from the old contents between a save's last `write` and its `close`. Its `make` then kept that output for good.

**Cause.** A rewrite becomes visible at its commit, but had the earlier time.

**Fix.** A rewrite gets the time at which its proposal is built, unless its program has set one.

**Options.** Doing so for every write would change the time of a new file after git's `fstat`, by which git decides that the file is unchanged. So an edit in place or a new file keeps the time of its write, which is about a second before its commit unless there is an outage.

**Cost.** After a rewrite, an `fstat` before the first `close` or `fsync` shows an earlier time than one after it.

**Test.** `rewrite_has_the_time_of_its_commit`, and the expected failure `edit_in_place_has_the_time_of_its_commit`.
