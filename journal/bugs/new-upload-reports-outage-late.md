# An upload reported an outage after up to 28 s

**Found by.** A model tester.

**Symptom.** A client lost its network during a large `put`, which exited with 4 after 7, 14, 21 or 28 s.

**Cause.** A step that ended because its late share was dropped counted as progress, so each share that lagged by a step added a timeout.

**Fix.** After a drop at the timeout, only a new reply allows progress. Replies to all steps in flight are read each second, so an old
one is not taken for new. A step counts as progress when it reaches a quorum, so one stuck share cannot time out the others.

**What failed.** Nothing was tried and dropped.

**Open.** Another model tester showed that a slow source still delays the report, by 48 s at 256 KiB/s, because each new step restarts the timeout
until the window is full. No fix has been tried. Its expected failure is `upload_from_a_slow_source_reports_an_outage_within_ten_seconds`.

**Cost.** None on a working grid.

**Test.** `outage_reports::shares_that_lag_at_an_outage_add_no_timeout`. Without the fix it takes 32 s.
