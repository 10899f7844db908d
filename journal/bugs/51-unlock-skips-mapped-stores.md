# Unlocks and downgrades skipped the write-back of mapped pages

**Found by.** The model testers `mount` and `studio`.

**Symptom.** Processes on two mounts incremented counters in a mapping under range locks, and half of the increments vanished
without an error. After a `flock` downgrade, other mounts read old bytes or waited for good.

**Cause.** Only the unlock that looked like the last wrote the pages back, and it decided that before it removed its lock. Two
overlapping unlocks each saw the other. A downgrade replaced the lock and neither wrote back nor ended a rewrite.

**Fix.** Every unlock and every downgrade writes the pages back while the lock is still in the table, and then commits. No
decision depends on the other locks any more. A downgrade that ends the exclusive lease also ends the rewrite.

**What failed.** Deciding under the unlock mutex was rejected: the earlier unlock would still acknowledge stores that only the
page cache had.

Skipping the write-back at the end of a read lock, while another lock keeps the exclusive lease, was built, measured and undone. In 4 s on a loaded machine,
one WAL reader made 49,852 queries instead of 741 (68,440 before the fix), and one writer 221 inserts instead of 235 (7,906). But Linux does not say
whether a page is dirty, so that unlock would no longer acknowledge its owner's stores. `locking_mode=exclusive` avoids the cost.

**Cost.** An unlock of a file with a writable mapping drops its cached pages, and commits if any was dirty. SQLite in WAL mode
pays that for its `-shm` file in each transaction.
Writers are 12 to 35 times slower with `synchronous=NORMAL`, and readers were up to 90 times. [Readers now need no round trip](../edit-round-trips.md#sqlite-in-wal-mode).

**Test.** `lock_ends::overlapping_unlocks_publish_mapped_stores` and the two `downgrade_` tests in `crates/mount/tests/simulated`.
