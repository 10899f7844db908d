# 322. A waiting Python thread gets no fence (open)

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263. No fix has been tried yet.

**Symptom.** One thread's write under a lock file is indeterminate, and it releases the lock. The write then applies under another thread of the same client that was waiting, in 4 of 18 rounds.

**Cause.** As in [bug 320](320-local-range-holder-skips-fence.md), the lock passes within one client, and only the end of a lease is counted.

**Next to try.** The fix of that bug.

**Test.** None of its own.
