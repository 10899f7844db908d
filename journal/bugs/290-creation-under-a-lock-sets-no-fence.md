# A dead mount's creation applied under the lock's next holder

**Found by:** a model tester of recorded histories. **Partly fixed.**

**Symptom:** On five racks, a mount died under `flock` with a proposal on six servers. The next holder listed no `done`, created another file, and then listed `done`. A new file's first write appeared in the same way.

**Cause:** Neither change had the lease's expiry, so the lease was never marked as protecting, and its end was not counted.

**Fix:** A creation has the expiry of the locks that are still held. That marks their leases, so the next holder also fences the new file. A lost lock still forbids no creation.

**Cost:** One more round trip for each creation under a lock, which is not forwarded.

**Left,** by reading the code, with no test yet. A new file's first commit is still exempt. So it marks no lease if the file was created before the lock was taken, and an unlock does not wait for its decision.
Next to try: give that commit the expiry of the locks that are held, and repeat it without one after a loss.

**Test:** `unfinished_creation_does_not_apply_under_the_next_holder`.
