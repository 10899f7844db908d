# Comparing servers instead of shares

## Problem

A restart and a sweep inspected every share on nine peers. With 100,000 files on 12 servers, one restart made 758,921 requests and took 43 CPU seconds.
At 500 million files a server has 8.3 million shares: 75 million requests, and 23 hours for a sweep.

## Options

Only the last was built. The figures of the others are computed for that size.

| Option | Requests | Why not |
|---|---|---|
| Batch the inspections | Few | Each peer still loads each share: 75 million disk reads for a sweep |
| Send identifiers and one hash, with a cache of digests | Few | 2.4 GB of identifiers for each sweep of each server |
| An XOR of digests for each peer and bucket, with no table | Few | 39 MB of memory, but one changed share makes both servers load its bucket of 2,000. Collisions of an XOR are also easy to construct |
| The changes since a log position | Few | It must survive both servers' restarts and rollbacks, which is the case that a sync is for. It says nothing of a share that was already different |
| A table of digests in memory, and a cached hash for each peer and bucket | One for each peer and page | Chosen. It costs about 100 bytes for each share |

## Why the sync rule is unchanged

The first idea was a rule of its own: "R matches end a sync". That would have repeated every case of the sync rule. Instead a digest covers the whole report, so the asker rebuilds the peer's
report from its own and gives it to the same machine, with the peer's sync state. An answer is older than the attempt but newer than the boot, which the machine cannot tell from a slow reply.

The model expands every match in a sync, and asserts that the result equals the real report. `EqualDigestCountsAsSynced` shows that the state is needed. It was not caught at first, because the
old disks of that scenario had no version and so no digest. The model has one file, so buckets and the table are checked only by the simulation (from seed 2500000000 on, with liars that claim equality) and by scenarios.

## Keeping the table current

A hook at each mutation would cost every edit a hash, and a missed hook would be a stale vote. A share changes only while it is loaded, and every change that a digest covers moves its log position.
So the position is compared when the share is unloaded, and when a comparison meets it loaded. Forks and damage in retained versions are not logged, and are checked there too.

## What still follows the number of shares

- A restarted server loads each of its shares once, and logs its sync. Marking shares as synced only in memory would skip the member wait after a later unclean stop. Storing the table in the checkpoint would save the loads.
- A sweep passes over the table in memory.
- Members whose displaced ballots or evidence of finality differ never match, since no sync makes those equal. They cost one inspection in each sweep.

[Capacity](../docs/capacity.md) has the measurements.

## Measurements

Twelve servers on one machine held files of 4 KiB. Each figure is one run, under a load average of 60 to 160 on 32 cores, which inflates elapsed times.

| Files | 700 | 7,000 | 70,000 |
|---|---|---|---|
| Peer requests during a restart, for each share of that server | 0.034 | 0.007 | 0.034 |
| The restart's duration | 0.2 s | 1.2 s | 13 s |
| Its CPU time on all servers, once the peers have their [digests](../docs/digests.md) | 0.2 s | 1.2 s | 9.4 s |
| `status` with a manager | 0.27 s | 1.25 s | 0.02 s |
| From the end of the repair delay to the first move | | | 0.8 s |
| CPU time of a move: all servers; the manager | | | 14 ms; 2.2 ms |

| Synthetic entries in one digest table, with 600 peers | 80,000 | 800,000 | 8 million |
|---|---|---|---|
| Memory | 20 MiB | 121 MiB | 799 MiB |
| Hashing every bucket for every peer | 0.3 s | 2.1 s | 15 s |
