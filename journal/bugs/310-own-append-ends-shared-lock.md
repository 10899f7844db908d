# 310. A mount's own append ends its shared lock (open)

**Found by** a model tester of the fixes of snapshots and locks, as a regression from the fix of bug 118. No fix has been tried yet.

**Symptom.** One process appends to a log, and another on the same mount takes a shared lock on it. At the first renewal both get `ESTALE`, in 7 to 10 of 10 locks, with no fault. The fix stays, because without it a paused machine keeps a lock that another has held.

**Cause.** Each renewal now compares the contents with those at the acquisition. An own write that was proposed before the acquisition recorded them commits afterwards, and counts as another client's.

**Next to try.** Order the acquisition with the client's own writes, or record each own write's identifier.

**Expected failure.** `own_append_does_not_end_a_shared_lock`.
