# Writes were not refused when four servers were full

**Found by.** A model tester.

**Symptom.** With four of ten servers full, over 100 further writes were acknowledged from their reserve, until the last was
indeterminate and truncation failed.

**Cause.** A refusal started a new ballot, whose round ended at W promises. Shares that had not answered yet counted as
having space.

**Fix.** The servers [refuse such writes themselves](new-other-files-use-the-reserve.md) once half of their reserve is gone, and the writer withdraws them.

**What failed.** Waiting 50 ms for the other promises missed slower servers, and a running writer ignores replies after the W-th. That wait is removed.

**Cost.** Writes can take the first half of the reserve.

**Test.** `writes_are_refused_while_four_servers_are_full`, and `running_writer_leaves_the_reserve_of_slow_full_servers`, which was an expected
failure, in `full_disks.rs` of the scenarios of `truckee-testkit`.
