# The first lease fixes ended live leases and delayed readers

**Found by** a model tester.

**Symptom.** A shared holder lost its lease after its own append and a late renewal. A refused write after four restarts ended an exclusive one. With
servers down, shared locks committed versions, failed or took 7 s. A reader's lease ignored classic proposals. An idle writer yielded to a rival that had left.

**Cause.** The check of the contents counted the holder's own writes. One unknown ballot counted as a revocation. The shared fence acted on every
silent share and every reported proposal. The distance between two counters was taken for one rival's step.

**Fix.** The holder's own ballot ends the check of the contents. R grants without an unknown ballot outweigh the others. A shared holder acts only with W
grants, ignores up to f silent shares, and without the key waits only for a proposal on over f shares, also a classic one. Only a busy writer yields.

**What failed.** Refusing a reader's lease while a classic proposal may be decided would refuse it until the next write, if that writer is dead.

**Cost.** A dead writer's classic proposal on over f shares delays each lease without the key by a second. A refused ballot on five or six of ten shares
still ends a lease whose renewal is late. A shared lease that fewer than W shares grant fences nothing. One that does fence, for three silent shares or a
dead writer's proposal, still changes the version and revokes other readers' expired shared leases.

**Test.** In `lease_continuity`, the five tests from `own_append_and_a_late_renewal_keep_a_shared_lease` on. These are expected to fail:

- `ballot_that_five_restarted_servers_promised_does_not_end_a_lease`
- `ballot_that_six_restarted_servers_promised_does_not_end_a_lease`
- `shared_lease_after_a_dead_writer_keeps_the_version`
- `shared_lease_after_a_dead_writer_keeps_an_expired_shared_lease`
- `shared_lease_with_three_silent_servers_keeps_an_expired_shared_lease`
