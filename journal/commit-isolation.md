# Keeping bulk writes out of a small edit's commit

## Problem

Beside a writer of 1 MiB blocks, a light client's edit p99 was 344 ms instead of 3.3. The group commit wrote and synced every direct write of a
batch before the batch, and positions became durable in order. So an edit waited for all bulk data that had arrived before it.

## Order

| Option | Verdict |
|---|---|
| Write the records before the mutation is submitted | Every caller becomes two-phase, and an extent exists that nothing refers to |
| Log at once, and confirm the records in a later entry | Replay must drop entries and remember that it did, and a failed write cannot fall back to the log |
| Keep the entry outside the log, and let other files overtake it, but never across a checkpoint's cut | No format change, but each checkpoint brings the stall back |
| The same across cuts too | Chosen. A reordered batch lists its positions, and replay skips what the checkpoint covers. Other batches are unchanged |

Nothing needed an order between shares. The model test now requires a prefix for each share, and must reach a crash that keeps a later entry and loses an earlier one.

## The device

The test disks have no FUA, so a durable write is a write and a flush, which covers everything. `fio` ran ten synced writers of 2,560 bytes beside ten bulk writers,
for 3 s on a busy machine:

| Each bulk writer | Commit p50 / p99, ms | Bulk MiB/s |
|---|---|---|
| None | 1.0 / 3.3 | |
| Four 1 MiB writes in flight, a sync after 4 MiB | 29 / 179 | 1,035 |
| One 384 KiB write, then a sync | 3.1 / 9.9 | 1,108 |
| 128 KiB at a time, a sync after 384 KiB | 2.6 / 192 | 518 |
| 64 KiB at a time | 1.5 / 2.8 | 879 |

A deep queue bought no throughput. The outlier may have been another program's discard. These are single 9 s runs of a build near b4d8d3f on an idle
machine with ten servers, 160 light edits a second, and 64 large writes in flight. The idle median was 1.8 ms.

| While small requests are active | Light edit p50, ms | Bulk MiB/s |
|---|---|---|
| Two jobs of 4 MiB | 6.9 | 253 |
| One job, 384 KiB requests | 5.0 | 236 |
| One job, 64 KiB requests | 4.2 | 185 |
| 128 KiB requests, and a pause as long as each job | 3.0 | 172 |
| A pause three times as long | 2.5 | 99 |

Their tails are void, and their rates low: each run began with a restart, after which a share accepts no write for 2 s. We kept 128 KiB without pauses,
because the server's scheduler already pauses bulk work.

## Punching

A tail of 150 ms remained, while `fio` beside the grid saw no commit over 16 ms. We suspected the first write to new blocks of the virtual disk,
which `fio` refuted: p99 1.4 to 1.8 ms, against 0.8 to 1.4 for overwrites. The cause was the punching of 30 s of replaced extents. It slowed every commit for seconds, so that edits queued,
and it held the records file's lock for 175 ms a GiB. Without any punch, the overwriter reached 305 MiB/s instead of 191.
Punches are now [deferred](flow-control.md), and a checkpoint follows each 128 MiB of direct writes, so that an overwriter reuses its extents first.

## Result

With the server's pacing of bulk work, in three runs of 20 s of 0c7d2fe, the light edit's p99 was 24, 20 and 46 ms, against 2.7, 3.8 and 3.9 idle. That misses the target of three times.
`fio` beside it had a p99 of 4.5 to 9.4 ms, so the device explains only a part; the runs include the pacer's first seconds. The bulk writer got 91 to 118 MiB/s, and 240 to 393 alone.

## The event loop

On virtual machines the event loop sometimes spent over 3 ms in `io_uring_enter`. If a direct write completes before its submission returns, the submitter runs the
flush. A linked sync would need the loop between the write and the flush. `IOSQE_ASYNC` on every commit raised a lone edit from 21 to 31 context switches, and its CPU by 7 to 10%.
So the ring uses it only for the 2,048 commits after a submission that took over 1 ms.

## Overtaking and rollback detection

A start reported the highest position in its log, while a running server publishes the end of its durable prefix. A snapshot that held entry 11 without
the overtaken entry 10 therefore recovered position 11, and a witness's later 11 proved no rollback. A review found it; no seed had.
A start now reports the end of the prefix too. Giving each overtaken entry a further position would also work, but each would then need a checkpoint of its own.
