# A pause of the process failed an operation of several rounds

**Found by** a model tester.

**Symptom.** After 10 s of SIGSTOP early in `put` or `get`, the command could exit with 4, "did not answer in time", on a healthy grid.

**Cause.** A round added a pause only to its own copy of the deadline. The operation passed its expired one to the next round. A pause between
two rounds was not detected at all.

**Fix.** A client's pool runs one timer, and logs each interval in which that timer was late. `Pool::postpone_deadline` adds the logged pauses to a
deadline. Every round that retries calls it before it ends, as do the loops that locate, create, upload, pin and back off.
A later tester found that a paused `check` or `status` still reported servers as unreachable. Those only observe, so they repeat a step that a pause has interrupted.

**What failed.** A deadline does not say when it was set, so adding every pause would lengthen later operations too. The result is therefore
limited to one timeout after the pause, which no deadline that was set later precedes.

**Cost.** A client's timer fires every 875 ms, also while it is idle.

**Test.** `stopped_processes` in the testkit's scenarios.
