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
still ends a lease whose renewal is late. A shared lease that fewer than W shares grant fences nothing.

**Test.** The last five tests in `lease_continuity`.
