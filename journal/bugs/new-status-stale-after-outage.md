# `status` said "Yes" with counts from before an outage

**Found by.** A tester, with 10,243 files on 10 servers.

**Symptom.** Two servers were down for 10 s and missed four creations. After their return `status` said "Yes", "counted 3 s ago", while `status --scan` said "No".
With the manager killed first, it said "Yes" and "6 s ago" for 15 s.

**Causes.**

1. The outage took the grid below 100,000 shares, so the manager stopped publishing. The relays kept its last status for 20 s.
2. Only a running manager's failed probe recorded an outage that had ended.
3. The age was computed at publication.

**Fix.**

1. A manager that has published once keeps publishing.
2. Servers report their boot identifiers, and a published status lists them. `status` answers "Unknown" if its own probe finds different ones.
   A manager treats a changed identifier as a failed probe, and scans again.
3. Relays report how long they have held the status, and `status` adds the median.

**Rejected.** Always publishing adds requests to every small grid. Counting the shares of stopped servers does not cover a killed manager.
A timestamp in the status needs synchronized clocks.

**Cost.** 24 bytes in each health report, and 25 for each server in a published status. A restart between two probes now makes a server a later choice of target for ten minutes.

**Partitions.** One changes no boot identifier, and no server sees one that separates it only from a client. So the creator reports a missing share to the members that it has reached.
They list the file in partial scans, and count the report in their health. A changed count turns a "Yes" into "Unknown" until the next scan.
The first version also hid a "No", for as long as an outage made creations incomplete. It reported only after the stragglers' timeout, which a command does not wait for.

**Still open.** A member that stopped answering after the creator's last probe is reported after 1 s, since an immediate report of every straggler would keep a busy grid at "Unknown". A creator that exits first leaves the file to the next sweep.

On a real grid of 10,358 files with a killed manager and two paused servers, `status` said "Unknown" right after a `put`, and `status --scan` said "No".

**Tests.** In the manager's `partial_scans` scenarios: `status_covers_an_outage_that_takes_the_grid_below_large_grid_shares`,
`status_covers_a_partition_that_no_probe_has_detected`, `status_covers_a_restart_that_no_probe_has_detected` and `scan_age_includes_the_time_since_publication`.
