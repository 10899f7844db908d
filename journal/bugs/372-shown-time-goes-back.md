# 372. A modification time that `fstat` had shown went back

**Found by** a model tester of the recent fixes. The fix of [bug 153](153-save-has-time-of-last-write.md) caused it.

**Symptom.** After the last write of an edit of 28 MiB in place, the time after `close` was 98 ms earlier than `fstat` had shown, in 1 of 25 runs.

**Cause.** A queued batch was proposed after the last write of a later one. `stat` compared its time with that of the session's base, took it for another client's, and showed it.
The later batch's commit compared it with the time of the previous commit, and so stored its own earlier time.

**Fix.** `stat` uses the base time that each batch's commit will use: that of the batch before it.

**Cost.** None.

**Test.** `commit_of_several_batches_keeps_the_time_that_stat_has_shown`.
