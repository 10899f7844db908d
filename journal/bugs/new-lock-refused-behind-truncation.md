# Open: a non-blocking lock fails behind a waiting truncation

**Found by.** A model tester, as a part of [another bug](new-regressions-of-waits-and-size-probe.md).

**Symptom.** Another machine has shrunk a file and holds a read lock, for which a local truncation waits. A non-blocking read lock fails with `EAGAIN` until that truncation ends.

**Cause.** A lock must [give the kernel the current size](62-lock-keeps-stale-size.md). Linux ignores the size in every reply during a truncation, and no notification lowers it.

**What failed.** Two of the three possible answers were built. Granting the lock with the old size let `sendfile` pad a copy with zeros. Waiting for the truncation blocked a call that must not block.
The third, failing the truncation early, gives another program a false `EBUSY`. `EAGAIN` is the one that a caller already handles.

**Test.** `waits::non_blocking_lock_succeeds_after_a_remote_shrink_while_a_truncation_waits` in `crates/cli/tests/mount` is an expected failure.
