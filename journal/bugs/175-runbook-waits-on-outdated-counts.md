# The runbook's waits ended at once on a large grid

**Found by:** a model tester of administration.

**Symptom:** Above 100,000 shares, `.files.degraded == 0` held just after a disk's replacement, and `.lagging_shares == 0` just after a rack's restart. So the next step overlapped the last.
Four replacements left about 7,000 of 16,531 files below a write quorum.

**Cause:** `status` knew that the manager's counts were outdated, cleared its two answers, and printed the counts all the same.

**Fix:** `GridStatus::to_json` prints `null` for a count that is not known: `files` and `assigned_shares` if the scan is outdated or lacks half of the servers, and a server's `lagging_shares` if the scan is outdated or
lacks that server. Both loops then wait as they are written, and so do users' copies of them.

**Rejected:** Adding `is_outdated` to the loops, which leaves existing scripts wrong. Making the counts optional in the published status, which a command of 0.3.0 could not parse.

**Cost:** The loops wait for the manager's next scan. A script that reads `files` must expect `null`.

**Test:** `partial_scans::runbook_conditions_hold_only_once_a_replaced_disk_is_rebuilt` in `crates/manager/tests/scenarios`. It lowers the threshold for a large grid to 0.
