# The first lease fixes ended live leases and delayed readers

**Found by** a model tester.

**Symptom.** A shared holder lost its lease after its own append and a late renewal. A refused write after four restarts ended an exclusive one. With
servers down, shared locks committed versions, failed or took 7 s. A reader's lease ignored classic proposals. An idle writer yielded to a rival that had left.

**Cause.** The check of the contents counted the holder's own writes. One unknown ballot counted as a revocation. The shared fence acted on every
silent share and every reported proposal. The distance between two counters was taken for one rival's step.

**Fix.** The holder's own ballot ends the check of the contents. R grants without an unknown ballot outweigh the others. Restarted shares
[remember the lease](21-grace-period.md), so they promise no refused ballot. A shared holder [relies on fences](28-shared-lease-changes.md), and commits
nothing unless over f shares hold a dead writer's change or it has fewer than R others. Only a busy writer yields. A renewal that a concurrent one has
found lost reports that, not an outage.

**What failed.** Refusing a reader's lease while a classic proposal may be decided would refuse it until the next write, if that writer is dead.

**Cost.** A dead writer's classic proposal on over N - R shares delays each lease without the key by a second.

**Test.** In `lease_continuity`, the tests from `own_append_and_a_late_renewal_keep_a_shared_lease` on, and
`records::exclusive_lease_stays_lost_after_a_readers_lease`.
