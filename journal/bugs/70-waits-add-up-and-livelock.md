# Busy timeouts added up, and SQLite writers livelocked

**Found by.** The model testers `mount` and `studio`.

**Symptom.** Eight writes to a locked file failed after 5, 10, ... 40 s, and no signal ended them. SQLite writers on eight mounts
refused each other for seconds.

**Cause.** Each waiting change started its own timeout. Each upgrade that must not block waited 0.1 s for the others' read locks
while it kept its own, and new readers passed it.

**Fix.** The timeout counts from a call's arrival, and one failed acquisition fails all changes without time left. A signal ends a
write that has waited a second for a lease or in an outage. Upgrades that must not block join the servers' queue as upgrades, so
all but the first fail at once. That one waits for 20 round trips, and new readers stay behind it for as long.
That alone let a mount that never pauses win every time, since a refused lock kept no position. So an owner that has been refused for 0.5 s
gets a reservation: a task waits in the servers' queue in its stead, and holds the lease for its next attempt.

**What failed.** Fixed delays of 0.25 s for the upgrade and 0.1 s for readers gave 62 commits in 40 s and one error on a loaded
machine. Ending every wait of a write at any signal was rejected, because many programs do not repeat a write after `EINTR`.

**Cost.** A refused read lock takes one more round trip. An upgrade that must not block, or a read lock behind a waiting writer,
can take 0.25 to 2 s.
A reservation outlasts its owner's last attempt by up to 0.25 s, in which another mount's non-blocking lock can fail.

**Test.** `deadlines.rs` in `crates/mount/tests/simulated`. Without reservations, seven of the eight writers in
`competing_upgrades_that_must_not_block_starve_no_mount` wait for over 60 s.
