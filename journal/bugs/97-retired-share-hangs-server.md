# A server spun for good if a move retired a share during its catch-up

**Found by** a model tester of the protocol's open failures, as the one simulation seed that never ended, and then on real processes.

**Symptom.** The server used a whole core, answered nobody and ignored SIGTERM.

**Cause.** The adoption of a proposal repeated `catch_up_on_own_branch` while the share was behind. For a retired share that call succeeds at once without progress, so the loop never yielded.

**Fix.** The adoption fails once the copy is obsolete. The first fix tested only for retirement. A pending deletion ends a catch-up in the same way, and on a forked file it does not cover the proposal,
so the loop and the catch-up now share one predicate.

The simulation limited only simulated time, which such a loop stops. A watchdog thread now aborts the process, with the seed's number, if the runtime is never idle for five minutes. A thread cannot be unwound from outside,
so the other seeds of that run end too. The model has no counterpart, since the loop is in a driver.

**Cost.** None.

**Tests.** `retired_share_ends_its_adoption_of_a_proposal`, `watchdog_reports_only_a_runtime_that_is_never_idle`.
