# What grows with the size of the grid

## Method

    cargo run --release -p truckee-testkit --example scale -- --servers 1000 --interval-ms 30000

The simulation has 40 racks, three clients for each server, and a file of 16 KiB for each client. Two
racks lose power while up to six servers of a third tell all twenty lies. It counts messages and bytes;
CPU time, bandwidth and TLS cost nothing in it. An operation takes about a millisecond to simulate, so
the large grids ran at under a hundredth of the studio's rate, and only 40 servers ran with busy files.

These figures are from the commit "Send only the roster serial between idle servers", one seed each.

| For each server, unless stated | 40 | 150 | 600 | 1,000 |
|---|---|---|---|---|
| Healthy: KiB in 10 s | 294 | 271 | 284 | 289 |
| Healthy: KiB in 10 s for each client | 79 | 71 | 75 | 76 |
| Healthy: requests from the manager in 10 s | 15 | 16 | 17 | 18 |
| Healthy: inbound connections | 32 | 32 | 32 | 32 |
| Healthy: MiB of the whole process, with clients and memory disks | 3.0 | 2.9 | 3.3 | 3.7 |
| Repair: new inbound connections, in all | 43 | 107 | 120 | 118 |
| Repair: the same in the peak second | 3.6 | 1.9 | 1.3 | 1.1 |
| Repair: handovers in the grid's peak second | 4 | 5 | 10 | 14 |
| Seconds until the last liar was named | 13 | 89 | 59 | 60 |
| Roster change: KiB | 263 | 683 | 2,644 | 4,523 |
| Sweep: new connections in the peak second | 6 | 3 | 5 | 6 |
| Restart of the whole grid: new connections | 67 | 148 | 253 | 276 |

Every file returned to ten shares, and no honest server was named.

Two more seeds ran after all fixes, on 600 servers with 3,000 files. One named all six liars within 44 s.
The other named only four, although every file returned to ten shares. It moved about 100 more shares as
`dead`, which is what two servers hold. So those two probably stalled the manager's probes, and had no
share left to audit. The repair delay was 10 s; a longer one leaves more time to collect evidence.

## What grew, and the fixes

| Cause | Before | After | Fix |
|---|---|---|---|
| A retired share took joining members for a vanished placement, and searched 128 servers | 206 lookups a server in the first 10 s, on 150 | 0 | Joining members count |
| All moves started at once | 197 handovers and 60 new connections a server in one second, on 600 | 10 and 1.3 | [Pacing](repair.md) |
| One audit a second, whatever the size | 3 of 4 liars named in 600 s, on 150 | All in 89 s | [Audits](repair.md) |
| Every connection carried a new roster both ways | 25 MiB a server, on 600 | 2.6 MiB | Idle servers exchange only the serial |
| Idle connections close after 180 s, and all servers swept together every 300 s | 74 new connections a server in one second, on 150 | 3 | A sweep takes a quarter of its interval |
| Any round of over a second searched 128 servers, which feeds an overload | Not measured | 0 in a test with slow holders | Search only if fewer than R holders are reachable |

The last fix has a price. A client whose ten known holders have all lost power finds the file after
their connections time out, in 4 to 6 s instead of 1 s.

## The stall of a move

An undisturbed edit takes 8 ms, which is two round trips and two syncs. The guess was that handovers cost
as much as copies. They do not in round trips: a move delays the one edit that meets it. Their CPU time
was not measured. Each sends about 300 requests, and on a large grid opens up to 81 TLS connections.

| Change, cumulative | Slowest edit | Workload |
|---|---|---|
| None | 30 ms | 40 files at 180 operations a second each, 78 handovers |
| Members connect when the ballot arrives, and a new placement interrupts a sync | 18 ms | The same, 22 handovers |
| The same | 49 ms | One file edited back to back, two silent holders, eight seeds |
| Retries after `Syncing` grow by a quarter instead of doubling | 21 ms | The same |

Busy files showed a worse fault. A target receives no commits, so it asked for a version that the members
had dropped, waited for the dead ones, and tried again with a root that was again too old. A move took 56
polls of the target and set off nine searches. The target now pins a current version first, and a move
takes 8 polls and no search. The first figure is at 180 operations a second and the second at 90.

## 320 processes on one machine

With `log_size = "9 MiB"` they shared one disk and 18 cores with other work, at a load average near
100, so latency means nothing here. 960 clients offered 200 operations a second, and the 16 servers of two
racks were suspended. No operation failed, and all 960 files were back at ten shares within a minute.

| Mean for each server | Resident MiB | Descriptors |
|---|---|---|
| Empty | 17 | 17 |
| Under load | 22 | 57 |
| After the repair | 26 | 239 |
| After a restart of all, which took 22 s | 25 | 592 |

The manager used 47 MiB and 652 descriptors. An earlier run at 500 operations a second, before the last
fix in the table above, saturated the machine: operations took over 10 s, and 40% failed.
It returned no wrong byte, and the repair still ended.

## What still grows

- A client receives a new roster once on each of its connections: 1.4 MiB at 1,000 servers.
- A server may connect to every other. Restarting the whole grid opens those connections at once, and a
  share whose peers have not started yet still searches 128 servers.
- The manager's traffic is proportional to the grid, and each manager scans all of it.
