# A busy writer starved a distant one

**Found by** the model tester `protocol`.

**Symptom.** A writer 50 ms from the servers needed up to two minutes for one edit, or failed as contended, beside a rival on the servers' network.

**Cause.** The distant writer won each promise round. But the rival learned its ballot from a refusal and outbid it before its proposal arrived.

**Fix.** The step of a writer's ballot counter doubles with each backoff of its batch. A writer whose proposal is preempted by a larger step than
its own waits for the rival's version: for 50 ms a counter, and at most a third of its timeout.

**What failed.** Shares could protect a fresh promise instead. But a refused local writer then raises its own step far faster than the distant one,
and shares cannot tell when the protected writer has finished.

**Cost.** A writer that dies between its promise and its proposal, after several lost attempts, delays the writer that it preempted by up to 2.3 s.
A rival that starts a new process for each write has no proposal to be preempted, and yields only if it meets one.
A rival that pauses for over 200 ms between writes does not yield either, and starves a writer whose round trip is longer than that pause.

**Test.** `distant_writer` in the testkit's scenarios. `rival_that_pauses_for_250_ms_does_not_starve_a_distant_writer` and
`rival_with_a_new_client_for_each_write_does_not_starve_a_distant_writer` are expected to fail.

**Still open.** A model tester found that a busy rival still starves a distant replacement by path (`put --retry`, `PUT` with `retry=true`).
`commit_to_entry` chooses a base version, locks the entry and commits conditionally, so any rival version during those round trips fails the attempt.
Its backoff is outside the writer's ballots, so the rival never yields. No fix was tried. The directory crate's
`distant_writer::busy_rival_does_not_starve_a_distant_writer_by_path` is the expected failure.
