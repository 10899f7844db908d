# With slow liars, exit code 4 comes over 10 s after a command's start

**Found by** the model tester `admitted`.

**Symptom.** With two servers paused and two that send 16 bytes a second, `put` exits with 4 after about 21 s.

**Cause.** The liars answer the short replies of the upload's steps, slowly, so each step reaches its quorum. Only the promise, 14 s in, gets
none, and it fails 7 s later.

**Fix.** None; the bug is open. The error does come within 10 s of the last step that a quorum took.

**What failed.** We built one deadline of 9.9 s for a whole streamed write. The expected failure passed, and
`slow_links::uploads_of_any_size_and_count_wait_for_a_slow_link` failed on a healthy grid, so it was undone.

No client can bound the time from the start. In execution A, two servers are paused and two honest ones answer each step after 3 s. Every step reaches its quorum, so
the write must succeed, which takes over 10 s. In execution B those two lie: they act alike until the last step, and then stop. At 10 s the client has
received the same in both. If it reports an outage by then in B, it fails A. Taking the promise before the upload only changes which step is the last.

**Cost.** None.

**Test.** `outage_reports::outage_is_reported_within_ten_seconds_of_the_start` is expected to fail.
`outage_is_reported_within_ten_seconds_of_the_last_progress` passes.
