# statfs failed during a pause of two seconds

**Found by.** A model tester.

**Symptom.** `statfs` gave `EIO` after 1 s while the servers were paused for 2 s.

**Cause.** It used the single probe with which a creation skips slow servers.

**Fix.** It probes again until a write quorum has answered, or until the client's timeout.

**What failed.** Nothing.

**Cost.** In an outage `df` takes the timeout.

**Test.** `deadlines::capacity_outlasts_a_short_outage`.
