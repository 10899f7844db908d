# Waiting shares stalled `status` and the manager's scan

**Found by:** a model tester of the operator's tools.

**Symptom:** After a power loss with four of ten servers still down, `status` took 131 s for 2,000 files. The manager's metrics said "Yes" for as long.

**Cause:** A share that waits for its peers reports itself as joining. The scan then made a trial read of each such file, which retried for 4 s, 64 at a time.
The metrics showed the previous scan meanwhile, because only the status for `truckee status` was checked against the latest probes.

**Fix:** The scan first asks the joining members for the head, once. If those that refuse as syncing leave no read quorum, it skips the trial read.
A single attempt at the whole read was not tried, since a read in a handover may need several rounds. The metrics and the status page use the checked status.

**Cost:** One round trip for each file that lacks a write quorum and has a joining member. After any change of a server's health, both answer metrics are 0 until a scan ends.

**Tests:** `survey_is_prompt_while_restarted_shares_lack_their_peers` and `manager_exports_no_yes_from_a_scan_that_precedes_an_outage`.
