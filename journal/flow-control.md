# Flow control

## Problem

A server dispatched whatever arrived until its log was full, and then stopped everybody. Each group commit carried all large writes
that had arrived, so a 4 KiB edit waited for tens of megabytes. A client could not tell that wait from a dead server, and gave up after
7 s with an unknown outcome. Meanwhile the servers that had accepted its proposal began to recover it, which added fetches and preempted
the writer. Three separate fixes covered parts of this: a write delay, a read gate at 400 ms, and a quarter rate for moves.
docs/flow-control.md describes what replaced them.

## First results

Ten servers on one quiet 32-core machine with one shared disk, release builds of commits b3a497c and cd7e1fb, three alternating runs.
Medians, with ranges. The light client sends 500 operations of 4 KiB a second. The greedy credential has 32 clients with eight 1 MiB writes each.

| | Before | After |
|---|---|---|
| Light client alone: read p99, edit p99, ms | 2.2, 3.3 | 2.0, 3.3 |
| Beside the greedy one: edit p50, ms | 705 (524 to 827) | 12.5 (12 to 22) |
| The same, edit p99 | 1,360 (1,327 to 1,409) | 344 (63 to 344) |
| The same, read p99 | 12.8 (8.7 to 21) | 8.7 (7.6 to 9.5) |
| The greedy credential, MiB/s | 313 | 296 |
| 4 MiB writes by 25 clients, MiB/s | 218 (161 to 231) | 227 (190 to 248) |
| By 300 clients | 256 (110 to 263) | 184 (173 to 329) |
| Their indeterminate writes, by run | 3, 219, 2 | 0, 4, 0 |
| Peak memory of a server, MiB | 295 | 213 |
| Server CPU ticks for 8,000 small operations a second | 1,817 | 1,817 |

The target of three times the idle p99 is missed. A bulk write of 1.4 MB for each share still rides in the same commit as the
next edit, and that disk stalls for all ten servers at once. Its throughput varies too much to compare 25 clients with 300.
The run with four indeterminate writes had a gap of 11 s in its acknowledgements. A request that had its turn and waited only for a sync did not make the server
busy. It now does, and a simulated test covers that; the measurement was not repeated.

The other rows ran once each on a shared machine, against commit 38dc9cb, so the store's new checkpoint pacing is part of the
gain. A preloaded library gave each server a disk of its own with a fixed rate of writes.

| | Before | After |
|---|---|---|
| 4 MiB writes at 20 MiB/s a disk: 25 clients, MiB/s | 51.5 | 51.2 |
| 150 clients | 28.5, and 164 of 379 indeterminate | 50.3, none |
| Random 8 KiB writes through the mount, 300 disk writes a second | `EIO` after 11 s | None in 90 s; the slowest call took 6 s |
| 5,500 operations a second to ten servers on one core, against the closed loop's MiB/s | 23 of 39; 3,458 writes indeterminate and 6,577 refused | 45 of 50; no write failed |
| A `put` after 135 killed ones | Refused | 0.2 s |

In that overload nine reads in ten are refused, because merged edits take the capacity. The others take 5 s at the median, against
1.9 s before. A connection is dispatched in order, so a read probably waits behind its own client's 4 MiB proposal. Sending those on the
bulk lane was not tried. A later run held 29 of 36 MiB/s.

## Options

| Option | Verdict |
|---|---|
| One window for all classes | Not built. Reads would wait for syncs, and light callers for a greedy one's slots |
| Small windows at all times | Not built. A lone upload would pay a sync for each request, and protect nobody |
| Credits that a writer collects before it proposes | Not built. Ten servers grant in different orders, so credits would sit idle or deadlock |
| Staging large edits while servers are busy, so that failures are definite | Planned, then unnecessary: waiting for busy servers already held 98% of the throughput |
| A fill limit that rises with time, in place of the write delay | Written and dropped. The store's fill now falls with each checkpoint write, so fixed limits pace by themselves |
| Merging edits up to 1 MiB instead of 4 while servers are busy | Measured by itself at 125 MiB/s a disk: the light edit's p99 fell from 44 to 25 ms, and bulk throughput from 289 to 190 MiB/s. Not kept, since a greedy client need not comply. The real fix is to commit edits without waiting for other shares' direct writes |
| Freeing a staging when its connection closes | Rejected: an upload survives a reconnection. It is freed when somebody needs its slot or space |

## Wrong guesses

- **A busy signal from the scheduler's queue suffices.** A request that was admitted and then waited for log space behind a cold share's
  prefetch still timed out. Every such wait now marks the server busy.
- **Only a busy server must postpone recoveries.** The fastest server drains its queue first, is idle, and preempted writers that were still
  queued at the others. A coordinator now also yields if any member says that it is busy.
- **Reads are slow in an overload because 64 of them may wait in the client.** With 16 their median stayed at 11 to 20 s. Hundreds had joined
  the queue while it still moved fast. A timeout for those brought it to 5 s.
- **A turn may last until the reply is sent.** A simulated liar that withheld replies used up its manager's window, and so looked dead
  instead of false. The test kit now ties the turn to the real handler's work. In the product, a proposal that waits for a dead holder's cache lease
  still keeps its turn for up to 2 s.

## Refusing reads on a mount

The window's refusal was designed for an open loop. The independent check then ran 45 threads on one mount, all of which look up names in
its root directory. One slow round shrank that file's window, and 263 calls in 180 s got `EIO`, some while a quorum answered.
Programs do not retry that, and their threads already bound the queue. A switch turned the refusal off for mounts, so the load generator no
longer measured what a mount does. Now every client lets 512 reads wait, which no set of threads that we know reaches. Sending every
overdue read, as mounts did, was not kept: in an open loop they would all queue ahead of the file's edits. The price is that an overloaded
open loop's reads wait longer before the first refusal.

## Liars that claim to be busy

At first one busy server extended a deadline, so a liar could delay "unavailable" by 100 s. In a simulated test, two hung disks beside
two dead servers delayed an error to 35 s. An extension now needs over f members that were busy within the last 100 s. We did not
require them to be busy simultaneously, since the fast servers drain first and a write then awaits only the slowest. The cost is that
an operation fails at its timeout if it needs one of at most f overloaded honest servers.

The same test with a staged upload took 14.3 s to fail: one timeout for the step, and one for refills. Refills now get a fifth.

## Busy, or stalled

A server with a hung disk also has waiting requests, so it said "busy" and its callers waited 100 s. Its report now has the time since
its disk last finished anything, and the client counts its timeout from then.

One limit for all steps would not do. At 7 s, a stall of 11 s makes every proposal in flight indeterminate. At 40 s, a refusal misses the
promised 10 s. So a write waits longer only once it is proposed, when no quick answer could be definite.

Two paths still made a write indeterminate on live servers:

- Confirmations and commits need no turn, so a stall that held only those made no server busy. A simulated test shows that: it fails
  with "confirming the write" unless waits for a sync are timed too.
- Extensions came in steps of 4 s. A backoff or a fetch that followed a long wait got only the rest of a step. This one is from reading the code.

The run with four indeterminate writes kept no error text, so we cannot say which path it took.

## The greedy writer again

Edits no longer [share a commit](commit-isolation.md) with bulk writes, but the tail stayed. We tried fixed pauses after each bulk write, as multiples of
its duration. These are single runs of 8 s on a quiet machine. The light client sends 250 reads and 250 edits of 4 KiB a second; idle, their p99 are 1.8 and 2.9 ms.

| Pause | Read p99, ms | Edit p50 / p99 | Bulk MiB/s | The same three, with edits merged only to 1 MiB |
|---|---|---|---|---|
| 0 | 20.7 | 11.1 / 111 | 259 | 3.1, 3.9 / 87, 190 |
| 1 | 5.1 | 4.1 / 95 | 160 | 3.5, 3.2 / 90, 110 |
| 3 | 4.8 | 2.6 / 121 | 120 | 3.7, 2.4 / 62, 86 |
| 7 | 4.4 | 1.9 / 63 | 81 | 2.8, 2.0 / 54, 64 |
| 15 | 4.4 | 1.7 / 30 | 65 | |

Pauses fix the reads and the median. Shorter time slices on the event loop, which the last column stands for, gain under 2 ms
more, so a request is still hashed in one piece. Neither fixes the edits' tail.

One cause of that tail is discards. In a test without the product, ten files punched 48 MiB each, as checkpoints did. A synced write to
another file then waited 115 ms. In pieces of 8 MiB it waited 40 to 52 ms, and in pieces of 1 MiB with pauses 11 to 12, against 10 to 16 without punches.
Pausing inside the checkpoint would delay the next one, so a separate task punches. It skips extents that were reused meanwhile.

With deferred punches and no pauses, edit p99 was 70 ms at 274 MiB/s. The pause now adapts between 1 and 7. It applies only beside another
credential, because a mount's own lookups would otherwise halve its transfers.

## All rows on one machine

Commit 40fa8f9, with ten or twelve servers on one disk of an otherwise idle machine. Its host took CPU time away during a part of the second run
and in the third, whose idle edit p99 was 43 ms. We left out the third run's latencies.

| Row | Result |
|---|---|
| Greedy writer, two runs of 12 s: edit p99 | 9.1 and 35.8 ms, against 3.1 and 2.8 idle |
| Read p99 | 7.5 and 4.4 ms, against 2.0 and 1.8 |
| Bulk rate | 112 and 148 MiB/s |
| 4 MiB writes, 25 clients for 10 s | 544, 579 and 320 MiB/s |
| 300 clients for 15 s | 451, 336 and 358 MiB/s; no error; 259 MiB at most with caches of 192 MiB |
| Random writes through the mount, with 30 ms added to each disk write and sync | 14,969 in 15 s; no error; the slowest took 2.7 s |
| A `put` of 14 MiB after 140 killed ones | 0.13 s against 0.11; a paused server then caught up in 0.16 s |
| A `put` through a rolling restart, three restarts of all servers, or two moves | Each finished, and `check --verify` passed |
| Median `put` of 4 KiB: healthy, one of 12 paused, one with 400 ms writes | 16, 28 and 26 ms |
| The same for 5 MiB | 72, 82 and 152 ms |
| Two of 12 servers paused at 1,500 operations a second | The slowest took 19 ms |
| Four times the closed loop's 2,716 operations a second, all servers on one core | 2,870 a second, counting the 11 s in which the queues drained; no write failed; admitted reads took 11 s |

The pacer first aimed at 1% of all requests, which is 2% of these edits. At 0.25%, three runs of 20 s with 160 edits a second and eight greedy files
gave a p99 of 24, 20 and 46 ms, and a median of 2.1. So three times the idle p99 is met in one run of five. Rare stalls of 50 to 80 ms remain, which delay
edits and not reads. We have not found their cause. A trace of one server shows what is still unpaced: punches of metadata and of extents under 128 KiB, and
truncations of the reserve file by up to 160 MiB. `fio` alone, with synced 4 KiB writes beside ten writers of 1.4 MB blocks, has a p99 of 5.7 ms and a maximum of 48 at
100 MiB/s, and a p99 of 17 ms at 2 GB/s.

300 clients reach 66% of the median rate of 25, where the target is 90%. Two earlier pairs, before punches were deferred, gave 90 and 98% of a lower rate.
On a busy machine the device was 96 to 98% utilized by 25 clients, and 93 to 95% by 150, which reached 103 and 86% of their rate.
So the shared disk limits both. We did not find why it does less for 300.
