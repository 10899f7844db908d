# 353. A distant client never finished a change in a busy directory

**Found by** a model tester of the core.

**Symptom.** At a round trip of 400 ms, `mkdir` or `rm` hung without a message while one near client changed the directory ten times a second.

**Cause.** A conflict led to a back-off and a reserved turn only if another had preceded it within a committer's term of 1 s. With slower reads each conflict counted as the first, so the client never forwarded, reserved a turn or checked its deadline.

**Fix.** Every conflict of a batch after its first counts, whatever their distance. The reserved turn also grows with each lost attempt. It had the length of the shortest, which a failed read ends early, so at 1.1 s the turn always expired just before the commit.

**A wrong guess.** The first simulated test passed without the fix, at round trips of up to 800 ms. Its attempts still read the directory within a second.

**Cost.** The near client waits for the distant one's turn.

**Test.** `steady_rival_does_not_starve_a_change_whose_reads_take_over_a_second`.
