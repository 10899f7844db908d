# An upload reported an outage after up to 28 s

**Found by.** A model tester.

**Symptom.** A client lost its network during a large `put`, which exited with 4 after 7, 14, 21 or 28 s.

**Cause.** A step that ended because its late share was dropped counted as progress, so each share that lagged by a step added a timeout.

**Fix.** After a drop at the timeout, only a new reply allows progress. Replies to all steps in flight are read each second, so an old
one is not taken for new. A step counts as progress when it reaches a quorum, so one stuck share cannot time out the others.

Another model tester showed that a slow source delayed the report by 48 s at 256 KiB/s, because each new step restarted the timeout
until the window was full. An upload now completes all its steps each time that its waits for the source add up to 1 s.

An outage during the seal was reported after up to 60 s, the time allowed for a sync. That time now applies only while a write quorum has live connections.

**What failed.** Nothing was tried and dropped.

**Cost.** One round trip for each second of waiting for the source. An upload from a slow source no longer outlasts an outage that exceeds its timeout.

**Test.** In `outage_reports`: `shares_that_lag_at_an_outage_add_no_timeout` (32 s without its fix), `outage_during_a_seal_is_reported_within_ten_seconds` (39 s)
and `upload_from_a_slow_source_reports_an_outage_within_ten_seconds`.
