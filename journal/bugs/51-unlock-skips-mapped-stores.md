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

**Cost.** An unlock of a file with a writable mapping drops its cached pages, and commits if any was dirty. SQLite in WAL mode
pays that for its `-shm` file in each transaction.
A tester measured 330 inserts in 6 s instead of 5,500 (`synchronous=NORMAL`, a loaded machine), and readers were 13 to 24 times slower.

**Test.** `lock_ends::overlapping_unlocks_publish_mapped_stores` and the two `downgrade_` tests in `crates/mount/tests/simulated`.
