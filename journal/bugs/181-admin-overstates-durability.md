# `admin files` overstated what a file survives, and `drain` weakened archives silently

**Found by:** a model tester of administration.

**Symptom:** After `admin set --rack` had crowded a file, `survived_liars` stayed 2 while `status` called the file weak. Draining one of 12 racks weakened every archived file with no warning.

**Cause:** `admin files` used the racks in the placement, and `status` those in the roster. The warning considered only the default encoding.

**Fix:** Both use `FileState::get_current_quorums`. The warning covers the encoding of each profile.

**Not covered:** The warning scans nothing, so it misses a custom encoding, or one from an earlier number of racks. `status` counts those files as weak afterwards. It also appears on a grid without archived files.

**Cost:** None.

**Test:** `rack_changes_report_what_an_archived_file_survives` in `crates/cli/tests/admin_risks.rs`.
