# A dead mount's creation applied under the lock's next holder

**Found by:** a model tester of recorded histories.

**Symptom:** On five racks, a mount died under `flock` with a proposal on six servers. The next holder listed no `done`, created another file, and then listed `done`. A new file's first write appeared in the same way.

**Cause:** Neither change had the lease's expiry, so the lease was never marked as protecting, and its end was not counted.

**Fix:** A creation has the expiry of the locks that are still held. That marks their leases, so the next holder also fences the new file. A lost lock still forbids no creation.

**Cost:** One more round trip for each creation under a lock, which is not forwarded.

**A new file's first commit** stayed exempt at first. So it marked no lease if the file was created before the lock was taken, and an unlock did not wait for its decision.
It now has the expiry of the locks that are valid, and is repeated without one that is lost. Under a lock, that costs a renewal and a ballot, which brings the servers' clocks.

**Tests:** `unfinished_creation_does_not_apply_under_the_next_holder` and `unfinished_first_write_does_not_apply_under_the_next_holder`.
