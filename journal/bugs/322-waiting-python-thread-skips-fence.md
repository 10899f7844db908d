# 322. A waiting Python thread got no fence

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263.

**Symptom.** One thread's write under a lock file was indeterminate, and it released the lock. The write then applied under another thread of the same client that was waiting, in 4 of 18 rounds.

**Cause.** The waiting thread joined the lease before the first had left it, and only the end of a lease is counted.

**Fix and cost.** Those of [bug 320](320-local-range-holder-skips-fence.md), which is in the client that both use.

**Test.** `failed_change_does_not_apply_under_the_next_claim_on_its_lease` makes the calls of those threads in the simulation.
