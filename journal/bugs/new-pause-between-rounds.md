# A pause of the process still fails an operation of several rounds

**Found by** a model tester.

**Symptom.** After 10 s of SIGSTOP early in `put` or `get`, the command can exit with 4, "did not answer in time", on a healthy grid.

**Cause.** A round adds a pause to its own copy of the deadline. `Stager::begin` passes its expired deadline to the next round.
`pin_latest` also gives one deadline to two rounds, but the failure of `get` was not traced.

**Fix.** None: the bug is open. The rounds of an operation need one shared deadline. Nothing is written, and the command can be repeated.

**What failed.** No fix was tried. Every caller that passes one deadline to several rounds needs the change.

**Cost.** None.

**Test.** `paused_clients::upload_succeeds_after_a_pause_at_any_step` is an expected failure. `get` has no test: a simulated pause in each of the
first 30 ms of `pin_latest` did not make it fail.
