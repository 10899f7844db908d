# One round and storage format 2 on 40 servers

The method is that of [separate machines](../docs/separate-machines.md). Both builds had a grid on the same machines, and
their runs alternated. Latencies are p50 / p99 / slowest, in milliseconds. Every run is listed.

## The protocol by itself

Commit cb9ce80 has one-round edits on storage format 1, so its lone roots still cost a sync. Packets are the TCP segments
that servers received for each operation.

| State | Build | Edit | Read | Packets | Server CPU, ms |
|---|---|---|---|---|---|
| Healthy | 0.1.0 | 10.0 / 35.3 / 133 | 5.5 / 21.5 / 130 | 47.6 | 2.06 |
| | | 9.7 / 25.1 / 61 | 5.2 / 14.2 / 51 | 47.8 | 1.88 |
| | | 9.6 / 24.1 / 69 | 5.2 / 14.0 / 65 | 47.7 | 1.81 |
| | cb9ce80 | 7.0 / 18.4 / 57 | 5.7 / 15.6 / 65 | 43.3 | 2.15 |
| | | 6.5 / 18.9 / 45 | 5.5 / 15.9 / 36 | 43.2 | 1.93 |
| | | 6.5 / 16.9 / 39 | 5.4 / 13.7 / 33 | 43.7 | 1.96 |
| Two racks down | 0.1.0 | 10.6 / 23.3 / 44 | 5.4 / 13.3 / 33 | 46.0 | 1.80 |
| | | 10.2 / 22.0 / 52 | 5.2 / 12.5 / 50 | 44.8 | 1.69 |
| | | 9.3 / 26.1 / 93 | 5.0 / 14.2 / 79 | 45.1 | 1.65 |
| | cb9ce80 | 7.4 / 18.9 / 49 | 5.6 / 13.3 / 49 | 41.6 | 1.83 |
| | | 6.8 / 18.7 / 44 | 5.2 / 13.6 / 40 | 40.9 | 1.71 |
| | | 6.3 / 17.9 / 44 | 4.9 / 13.1 / 33 | 40.5 | 1.65 |

By the medians, an edit's p50 is 0.67x in both states, against a target of 0.6x. Its p99 is 0.73x healthy and 0.80x with
two racks down, against 0.5x. An edit is now about 1 ms slower than a read at the median. The read's own p99, which has one
round trip and no sync, is already above half of 0.1.0's edit p99, so no change to the write protocol alone can meet that target here.

We expected a third fewer requests, and got 8.8 in place of 8.9. At five edits a second for each file, the 2 ms timer fires
before any request can carry the root, so only its replies were saved. CPU did not fall at all. A longer timer would cut the
requests, but sends other clients' reads into a second round for as long; that trade is not measured yet.

## Cold data

Commit 8209e68 adds storage format 2.

| Disks | Build | Edit | Read | Device reads / writes / flushes | KiB read / written |
|---|---|---|---|---|---|
| Uncapped | 0.1.0 | 11.0 / 33.8 / 97 | 6.3 / 20.7 / 140 | 14.4 / 12.2 / 3.1 | 159 / 94 |
| | | 9.9 / 27.4 / 55 | 5.8 / 16.6 / 42 | 15.0 / 12.8 / 3.2 | 171 / 101 |
| | | 11.4 / 32.0 / 89 | 6.5 / 19.2 / 84 | 14.6 / 12.3 / 3.0 | 159 / 96 |
| | 8209e68 | 6.5 / 17.4 / 37 | 5.4 / 14.5 / 32 | 4.7 / 7.3 / 1.8 | 177 / 69 |
| | | 6.8 / 19.5 / 54 | 5.5 / 15.9 / 48 | 4.7 / 7.2 / 1.8 | 173 / 69 |
| | | 6.3 / 18.4 / 61 | 5.1 / 15.0 / 58 | 4.6 / 7.2 / 1.8 | 167 / 68 |
| 3,000 I/Os a second | 0.1.0 | 15.7 / 77.8 / 167 | 8.4 / 87.0 / 233 | 14.3 / 10.9 / 2.4 | 152 / 93 |
| | 8209e68 | 7.0 / 21.0 / 50 | 5.7 / 17.4 / 57 | 4.2 / 6.6 / 1.8 | 171 / 63 |
| Uncapped, cache not dropped | 8209e68 | 7.1 / 30.7 / 141 | 5.8 / 18.2 / 88 | 1.8 / 6.6 / 1.8 | 59 / 62 |

The last row was meant as the warm reference. It was only partly warm and had the worst tail of this build, for a reason
that we did not find, so it gives no cold-to-warm ratio. The device counts include what the machine's other programs read
again after each drop of the cache.

## After upload pacing, flow control and the new checkpoint

Two clusters ran the same load. The last section has the second, on commit 4586a64, which is the slower one. The first, on 869cd4e:

| State | Edit p50 / p99 | Read p50 / p99 | Bare TCP edit / read p99 |
|---|---|---|---|
| The 120 s after the uploads, in parts of 20 s | 4.6-5.1 / 12.0-14.7 | 3.6-4.0 / 9.9-12.3 | 6.5 / 12.6 |
| Repair of two racks, uncapped | 6.2-7.5 / 20-24 | 4.5-5.2 / 12-14 | |

Commit 38dc9cb had 144 ms after uploads and 17.4 ms later, each with 1.2 ms of timer delay. So the tail after uploads is gone: no byte was rebuilt.
The steady tail has not clearly moved, and is twice bare TCP's on both clusters. Server CPU fell from 2.6 to 1.8 ms. About half of it is the kernel's,
and the same code takes 0.57 ms at saturation, so wake-ups are what separates it from the target of 1.0.

We blamed the repair's tail on catch-up, which read five times the bytes that it changed. Fixing that cut the extra reads by about a quarter and left
edit p99 at 23 to 27 ms. Two silent racks alone cost nothing. The tail stays as high while only a few targets copy, and is highest at the
end, so the next suspects are the handover and the targets' own commits.

On the first cluster every client of the closed loop hung. Two changes that each passed their tests had merged into a second lock of one mutex.
The loop ran once that was fixed.

## Power loss with log version 3

The first attempt showed nothing: the test had not synced its copies of `server.toml`, so no server restarted. The second is in the last section.
It did not repeat the migration, for which the run before log version 3 stands:

A grid of release 0.1.0 lost power under load, so that unsynced writes were dropped. It restarted on that build, and
lost power again during every server's [migration](../docs/migration.md). Then, under 2,400 operations a second with racing
writers, one server lost power once and the whole grid three times. Of 228,000 operations, 6% took over a second and
none failed but for 21 conflicts. No answer was wrong, and all 180 files verified. This is one run.

## The figures of commit 4586a64

Before the work in [the repair's tail](repair-tail.md), on unselected client machines:

| State | Edit p50 / p99 | Read p50 / p99 | Server CPU, ms |
|---|---|---|---|
| Directly after the uploads | 5.4 / 16.9 | 4.3 / 13.8 | 1.84 |
| Capped | 5.4 / 16.0 | 4.3 / 12.8 | 1.70 |
| Capped, two racks silent | 5.5 / 16.6 | 3.9 / 11.8 | 1.54 |
| Capped, their repair | 6.5 / 31.7 | 4.4 / 12.9 | 2.48 |
| Capped, four times the load | 22 / 83 | 9.9 / 40 | 0.81 |
| Closed loop: 39,275 a second | 26 / 54 | 17 / 43 | 0.57 |
| Bare TCP | 3.4 / 8.4 | 3.8 / 11.2 | |

An operation read 61 KiB in 2.7 requests. Three power losses of the whole grid left no wrong answer in 204,000 operations.

## The figures of commit c45be6b

Twenty racks hold 50 files of 1 GiB, and offsets are uniform. The ten client machines had the lowest bare latency of fourteen. *Capped* disks
allow 3,000 I/Os a second. No operation failed.

| State | Seconds | Edit p50 | p99 | Read p50 | p99 | Slowest | Server CPU for each operation |
|---|---|---|---|---|---|---|---|
| Directly after the uploads | 150 | 4.8 | 12.0 | 3.4 | 9.0 | 103 | 1.80 |
| Files of 16 MiB, which fit in the caches | 40 | 4.9 | 12.0 | 3.1 | 8.6 | 34 | 1.34 |
| Bare TCP | 20 | 2.8 | 7.1 | 3.2 | 9.9 | | |
| Closed loop of depth 16: 38,200 a second | 35 | 26 | 61 | 17 | 45 | 133 | 0.67 |
| The same with `read_leases`: 39,600 a second | 35 | 26 | 57 | 16 | 40 | 139 | 0.64 |
| Capped; four times the load | 40 | 18 | 76 | 8.8 | 38 | 182 | 0.89 |
| Capped | 69 | 5.2 | 15.2 | 3.8 | 12.0 | 59 | 1.68 |
| Capped; two racks go silent | 35 | 6.1 | 23.3 | 3.7 | 11.5 | 71 | 1.68 |
| Capped; their repair | 157 | 7.9 | 44.0 | 4.8 | 21.5 | 174 | 2.53 |
| Bare TCP directly afterwards, with a repair's traffic | 15 | 4.0 | 17.2 | 5.6 | 63 | | |

The hosts were busier during the last four rows. The first three are from commit c45be6b, and the others add 8fc9ddc's changes to catch-up.
The repair moved 41 shares at 136 MiB/s, and had not ended. Its [later passes](repair-tail.md#capped-disks-and-the-later-passes) have the
longest tail. Their present pacing has run only on 20 servers, where repair doubled edit p99.

In the first row an operation took 7.7 requests and 0.62 ms of the client's CPU. On all servers together, it took 2.3 device reads of 38 KiB in all, and
7.0 writes, of which 1.9 are flushes. The largest server process had 737 MiB, and 1,001 MiB at saturation.
