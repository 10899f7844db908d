# 125: On four racks with two down, `stat` and all retained versions failed

**Found by** a model tester of recorded histories.

**Symptom.** With 1-of-8, `get` worked, and `get --at-version`, `version list` and `stat` said "reading the servers' clocks needs 5 of the servers and got 4".

**Cause.** A listing needed the median of 2f + 1 clocks to omit expired versions, and two racks leave four.

**Fix.** A reading needs R clocks. Without a majority its [cutoff](../retention-time.md) is 0, so the listing omits nothing.

**Cost.** In that state a listing can name an expired version, whose read then fails as unavailable.

**Test.** `versions_are_readable_on_two_of_four_racks`.
