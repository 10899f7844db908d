# Renames on a full grid used up the servers' reserve

**Found by.** A model tester.

**Symptom.** After 7,700 renames between directories, `rm`, `delete` and `trash purge` failed too, also after a restart.

**Cause.** Each took a decision record from the reserve, and a deleted record keeps a few KiB for good.

**Fix.** Only removals and restores may create their record in the reserve. A rename that needs one gets "no space".

**What failed.** Freeing old records is unsafe while an intent may still name them. Removals of directories have
[a limit of their own](new-removed-directories-use-the-reserve.md).

**Cost.** Renames between directories or over a file fail on a full grid.

**Test.** `full_grid` in `truckee-directory` now also expects that refusal.
