# 319. Shrinking saves used up the reserve for removals

**Found by** a model tester of the fixes of retention and Python, as a variant of bug 103 that the fix of bug 154 had exposed.

**Symptom.** On a full grid a file was rewritten 67 times, each time 10 bytes shorter. `rm` then failed with "no space" in 3 of 5 runs.

**Cause.** The writer marked every write that shrinks a file for the reserve, even one that has records and retains its parent. One file keeps 128 such copies in place of 4.

**Fix.** A shrinking write is not marked if it both writes data and retains its parent. It is refused or withdrawn like any other save. A truncation stays marked, with the one segment that it cuts.

**Options.** The body alone cannot tell a truncation's record from a rewrite of a file of one segment, so the writer's plan decides.

**Cost.** On full servers a shorter save fails with "no space", and the file keeps its contents. It never freed space there, since the old version stayed. No format changes.

**Test.** `shrinking_saves_leave_the_reserve_for_removals`.
