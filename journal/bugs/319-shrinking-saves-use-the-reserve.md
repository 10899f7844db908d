# 319. Shrinking saves use up the reserve for removals (open)

**Found by** a model tester of the fixes of retention and Python, as a variant of bug 103 that the fix of bug 154 has exposed. No fix has been tried yet.

**Symptom.** On a full grid a file is rewritten 67 times, each time 10 bytes shorter. `rm` then fails with "no space" in 3 of 5 runs.

**Cause.** Every write that shrinks a file may use the reserve, even one that has records and retains its parent. One file now keeps 128 such copies in place of 4.

**Next to try.** Admit a shrink to the reserve only if it retains nothing, or has only the records of a truncation.

**Expected failure.** `shrinking_saves_leave_the_reserve_for_removals`.
