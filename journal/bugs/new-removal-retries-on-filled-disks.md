# `rm` retried silently on disks that other programs had filled

**Found by.** A model tester.

**Symptom.** With eight of ten file systems filled, `rm` printed nothing for minutes.

**Cause.** A directory's write is not withdrawn. It timed out, resolved as not applied, and was repeated like a conflict.

**Fix.** If over f servers refused it for lack of space, it fails with "no space".

**What failed.** With only that, a model tester could remove nothing from such disks: the file `reserve` held just the half of the headroom that no write
may take. It now holds 8 MiB of the other half too. All of that half would leave a store that has filled itself no space for its state files.

**Cost.** 8 MiB more are allocated. The error follows one timeout. It remains if the other program [keeps filling the disks](new-repeated-fills-take-the-reserve.md).

**Test.** `full_grid::removal_reports_disks_that_another_program_has_filled` in `truckee-directory`, and
`files_can_be_removed_and_purged_after_another_program_has_filled_the_disks`, which fails without the 8 MiB.
