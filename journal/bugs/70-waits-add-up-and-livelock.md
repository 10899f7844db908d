# Busy timeouts added up, and SQLite writers livelocked

**Found by.** The model testers `mount` and `studio`.

**Symptom.** Eight writes to a locked file failed after 5, 10, ... 40 s, and no signal ended them. SQLite writers on eight mounts
refused each other for seconds.

**Cause.** Each waiting change started its own timeout. Each upgrade that must not block waited 0.1 s for the others' read locks
while it kept its own, and new readers passed it.

**Fix.** The timeout counts from a call's arrival, and one failed acquisition fails all changes without time left. A signal ends a
write that has waited a second for a lease or in an outage. Upgrades that must not block join the servers' queue as upgrades, so
all but the first fail at once. That one waits for 20 round trips, and new readers stay behind it for as long.

**What failed.** Fixed delays of 0.25 s for the upgrade and 0.1 s for readers gave 62 commits in 40 s and one error on a loaded
machine. Ending every wait of a write at any signal was rejected, because many programs do not repeat a write after `EINTR`.

**Cost.** A refused read lock takes one more round trip. An upgrade that must not block, or a read lock behind a waiting writer,
can take 0.25 to 2 s.
The livelock is gone, but upgrades are served in no order: under a load average of 90, eight writers made 99 commits without an error, and the slowest took 11 s.

**Test.** `deadlines.rs` in `crates/mount/tests/simulated`. Its `competing_upgrades_that_must_not_block_starve_no_mount` is an
expected failure for the missing order. With eight writers that never pause and a constant latency, one mount keeps winning, and
the other seven each wait for over 60 s of simulated time, until it stops.
