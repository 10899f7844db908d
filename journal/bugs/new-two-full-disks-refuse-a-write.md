# Open: two full disks refused a write

**Found by** the managed simulation, seed 113000085. It also fails on commit 16de564.

**Symptom.** On ten racks, under faults that the plan counts as tolerable, a write failed with "no space" for two of the file's servers. Nothing was written.

**Cause.** Not diagnosed.

**Fix.** None has been tried.

**Test.** `two_full_disks_refuse_no_write` in the testkit's `simulation.rs`, an expected failure.
