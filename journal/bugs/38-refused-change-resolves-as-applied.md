# A refused directory change was resolved as applied

**Found by.** The model tester `connectors`.

**Symptom.** Two HTTP clients created one name during an outage. Both got 504, and `?resolve=` called both applied, although
only one body was kept.

**Cause.** Changes of one process share a version of the directory. When that commit was indeterminate, every change received
its pending write, also one that the plan had refused and that was no part of the version.

**Fix.** The plan records which changes modified a page. Only those get the pending write, and the others get the outage as a
definite error. All commands, HTTP methods and library calls go through this one queue.

**What failed.** Nothing was tried and dropped. Reporting the planned refusal itself would be wrong, since it can depend on a
change that is never applied.

**Cost.** One comparison of page pointers for each change.

**Test.** `outcomes::refused_change_does_not_inherit_the_pending_write_of_its_batch` in `truckee-directory`.
