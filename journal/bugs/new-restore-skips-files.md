# `trash restore` skipped files of a slow recursive removal

**Found by.** A model tester.

**Symptom.** A tree's files were removed over more than a minute, and then its directories. The restore exited with 0 and
left a subdirectory's files in the trash.

**Cause.** The 60 s gap was measured in depth-first order, not in time.

**Fix.** The pending entries are ordered by their removal time.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `trash::restore_follows_removals_in_time_across_directories` in `truckee-directory`.
