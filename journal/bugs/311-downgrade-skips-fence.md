# 311. A downgrade after an interrupted change skips the fence (open)

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263. No fix has been tried yet.

**Symptom.** On five racks a rename under an exclusive lock fails with `EIO`, and its program downgrades the lock. Another mount takes a shared lock and lists the old name, and the rename then applies.

**Cause.** Only a release waits for undecided versions. A shared successor counts only the leases that conflict with it, so it does not fence.

**Next to try.** Keep the lease exclusive until those versions are decided.

**Test.** None. In a simulated attempt the downgrade succeeded, but the other mount's shared lock was not granted within 30 s. That is unexplained, and may be a bug of its own.
