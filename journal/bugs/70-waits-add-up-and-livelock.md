# Busy timeouts added up, and SQLite writers livelocked

**Found by.** The model testers `mount` and `studio`.

**Symptom.** Eight writes to a locked file failed after 5, 10, ... 40 s, and no signal ended them. SQLite writers on eight mounts
refused each other for seconds.

**Cause.** Each waiting change started its own timeout. Each upgrade that must not block waited 0.1 s for the others' read locks
while it kept its own, and new readers passed it.

**Fix.** The timeout counts from a call's arrival, and one failed acquisition fails all changes without time left. A signal ends a
write that has waited a second for a lease or in an outage. Upgrades that must not block join the servers' queue as upgrades, so
all but the first fail at once. A new reader waits up to 0.1 s behind the queue before it passes it.

**What failed.** Ending every wait of a write at any signal was rejected, because many programs do not repeat a write after
`EINTR`.

**Cost.** A refused read lock takes one more round trip, and the first upgrade waits up to 0.25 s.

**Test.** `deadlines.rs` in `crates/mount/tests/simulated`.
