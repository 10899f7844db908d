# A stopped `put` created its file without some shares

**Found by.** A model tester.

**Symptom.** `put` was stopped for 12 s within its first 35 ms. It exited with 0, and 2 and 9 of 60 files lacked one to three shares on a healthy grid.
A manager adds them later.

**Cause.** The pause made probes and handshakes time out, so healthy servers counted as down. It also used up the deadline of the task that
creates the last shares in the background, and the process did not wait for that task.

**Fix.** An attempt that was paused and lacks a share is repeated with new probes. The task's deadline excludes pauses, and a client that was paused waits for it before it exits.

**What failed.** Nothing.

**Cost.** After a pause, a creation can take one more attempt, and an exit up to 1.5 s more.

**Test.** `paused_clients::creation_that_is_paused_at_any_time_has_all_shares`.
