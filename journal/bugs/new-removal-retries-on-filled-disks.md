# `rm` retried silently on disks that other programs had filled

**Found by.** A model tester.

**Symptom.** With eight of ten file systems filled, `rm` printed nothing for minutes.

**Cause.** A directory's write is not withdrawn. It timed out, resolved as not applied, and was repeated like a conflict.

**Fix.** If over f servers refused it for lack of space, it fails with "no space".

**What failed.** Nothing.

**Cost.** None. The error follows one timeout.

**Test.** `full_grid::removal_reports_disks_that_another_program_has_filled` in `truckee-directory`.
