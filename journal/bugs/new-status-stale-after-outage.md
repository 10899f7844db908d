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

**Cost.** 16 bytes in each health report, and 17 for each server in a published status. A restart between two probes now makes a server a later choice of target for ten minutes.

**Still open.** A partition changes no boot identifier. One that fits between two probes (5 s apart), or into the 20 s after the last manager's death, can still leave a stale "Yes", with its correct age.

**Tests.** In the manager's `partial_scans` scenarios: `status_covers_an_outage_that_takes_the_grid_below_large_grid_shares`,
`status_covers_a_restart_that_no_probe_has_detected` and `scan_age_includes_the_time_since_publication`.
