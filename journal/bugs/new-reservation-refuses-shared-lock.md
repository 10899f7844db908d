# Open: a lock reservation refuses its owner's shared locks

**Found by.** A model tester.

**Symptom.** An owner polled for an exclusive lock beside a reader, and then got `EAGAIN` for shared locks. SQLite reported a locked database for a `SELECT`.

**Cause.** The reservation of [bug 70's fix](70-waits-add-up-and-livelock.md), in `lock_reservation.rs`, also holds back its own owner. That fix introduced it.

**Fix.** None has been tried.

**Test.** None yet.
