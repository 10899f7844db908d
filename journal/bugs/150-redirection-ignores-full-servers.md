# `command > f` exits with 0 if the servers fill meanwhile

**Found by.** A model tester of the documented limits.

**Symptom.** The shell exits with 0, and `f` is empty. The old contents are in `.versions`, and the output is in the recovery directory.

**Cause.** The shell's `close` of a duplicate commits the truncation. The later writes are buffered, and fail only at the `close` of an exiting process, whose result nobody gets.

**Fix.** None yet. If the servers are already full at the truncation, the writes do fail.

**Options.** Committing each write after a lone truncation would fix it, but makes every redirection wait for a commit for each 4 KiB. With `O_DSYNC`, which does the same, 512 such writes took 1.9 s instead of 0.09 s on one loaded machine, and each would take two more round trips over a network. That is the next step if the cost is accepted. Committing only the first write would pass the test, but miss servers that fill later. Reserving space on the servers needs a change of the protocol.

**Cost.** None.

**Test.** The expected failure `redirection_gets_the_error_of_servers_that_fill_meanwhile`.
