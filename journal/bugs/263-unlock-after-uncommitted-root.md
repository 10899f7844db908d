# An unlock after an interrupted commit skipped the fence

**Found by:** a model tester of recorded histories.

**Symptom:** On five racks, a holder's connections were reset between its confirmations and its commit. The write was indeterminate, and the holder unlocked. The next holder read the old bytes, and its append then finished that write.

**Cause:** The release waited only until the client knew a root of the version. That included a classic root which it had signed, and no server had.

**Fix:** It waits until every read would find the version. Otherwise the lease expires, and later holders fence.

**Cost:** After such a write, the next holder waits 12 s. The holder does not repeat the write-back meanwhile.

**Test:** `lease_with_an_uncommitted_root_is_not_released`.
