# A lock reservation refused its owner's shared locks

**Found by.** A model tester.

**Symptom.** An owner polled for an exclusive lock beside a reader, and then got `EAGAIN` for shared locks. SQLite reported a locked database for a `SELECT`.

**Cause.** Each attempt of an owner waited for its reservation, whatever its mode. [Bug 70's fix](70-waits-add-up-and-livelock.md) had introduced that.

**Fix.** An attempt does not wait for a reservation of a stronger mode.

**Cost.** None.

**Test.** `lock_reservations` in `crates/mount/tests/simulated`.
