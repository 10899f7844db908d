# A second move left a file without voters

**Found by** managed old-disk seed 4, after unrelated changes had shifted its timing.

**Symptom.** Three members were down during one move, and the other seven decided a second one. Two of those then lost their state. Eight intact
members stayed joining for ever, and the file was never repaired. Two dead servers have the same effect as the rollbacks.

**Cause.** A handover needed R members that had voted in the previous epoch. The three that had missed it counted only toward W.

**Fix.** They count toward R too. Any R intact members meet every write quorum of that epoch in an honest voter, and over f voters include
an honest one that holds what earlier epochs decided.

**What failed.** We first took the seed for the documented limit on rollbacks, and marked it as an expected failure. The test is restored.

**Cost.** None.

**Test.** `handover::members_that_missed_an_epoch_count_toward_its_handover`, two tests of non-voters in `rules/takeover.rs`, and the seed.
