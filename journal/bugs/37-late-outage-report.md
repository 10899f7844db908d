# With slow liars, exit code 4 comes over 10 s after a command's start

**Found by** the model tester `admitted`.

**Symptom.** With two servers paused and two that send 16 bytes a second, `put` exits with 4 after about 21 s.

**Cause.** The liars answer the short replies of the upload's steps, slowly, so each step reaches its quorum. Only the promise, 14 s in, gets
none, and it fails 7 s later.

**Fix.** None; the bug is open. The error does come within 10 s of the last step that a quorum took.

**What failed.** No client can bound the time from the start. Until the last step these liars act exactly as slow honest servers do, with which
the write must succeed; in the same run a `put` of a new file did succeed, after 19 s. One deadline for the whole command would fail every
long upload. Taking the promise before the upload only makes the liars answer that one and withhold the next.

**Cost.** None.

**Test.** `outage_reports::outage_is_reported_within_ten_seconds_of_the_start` is expected to fail.
`outage_is_reported_within_ten_seconds_of_the_last_progress` passes.
