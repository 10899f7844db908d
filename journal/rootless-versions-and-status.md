# What the status may call healthy

The manager judged a file by counting voters in the servers' listings. One-round writes added states that a count cannot
see: with four full disks, twelve files failed every read while `truckee status` called them readable.

| Option | Verdict |
|---|---|
| Derive readability from the members' reports | Reports cannot show whether blocks are valid or fit. It would also repeat the reader's rules |
| Have servers report failed recoveries | A liar could raise or hide the alarm, and recoveries back off to 32 s |
| Run a client's freshness round, for files whose proposal is not excluded | Chosen. It follows any change of the protocol, and costs nothing for settled files |

A blocked file costs a scan 4 s, 64 files at a time. A file with a pending proposal and fewer than W voters is counted as blocked
without the read, which is pessimistic if its holders can be shown false.

## A first version without a root

The manager took "no root" for "no data". A move needs no root: the targets copy nothing, and the handover carries the
proposal. Allowing that move exposed a second fault. The sweep that frees abandoned creations counted targets and joining
members as non-holders, so a stalled handover could have excluded the proposal and freed it. Only voters count now.

## Hung disks

A frozen disk fails nothing, and its server answers probes from memory. The server now samples its log each second, and reports ten
samples of pending writes without progress. The manager treats that as down, which reuses the repair delay. As a lagging share, 20 GB
would have waited over five hours. An idle disk has nothing pending, so a health probe writes a small file, at most every 10 s.
Without a manager, the first `truckee status` starts that write, and only a later one shows the result.

## Quarantines

Clients learn of quarantines from the servers that they have just chosen, and believe over f of them. Checking the manager's
signature instead would let one liar replay an expired quarantine for ever, since announcements carry no time.
