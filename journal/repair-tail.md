# Why repair doubles the tail of an edit

## Problem

On 40 machines, two silent racks cost nothing, and their repair took edit p99 from 16.6 to 31.7 ms. The target is 1.25 times the healthy figure.
We had blamed catch-up, and then the handover. Both guesses were wrong.

## Method

Twenty two-core servers in twenty racks ran the studio's load, and two went silent. A temporary patch logged the time of every reply to a slow edit,
each span of over 3 ms in which a server's event loop did not park, and the loop's kernel stack in such a span. Variants alternated every 5 s within one
repair, so that each met the same machines and the same mix of degraded files. Differences under 2 ms are noise.

## What a slow edit looks like

| Edits over 12 ms, each second | Healthy | Two racks down | Repair |
|---|---|---|---|
| One acceptance is late | 0.8 | 2.5 | 24 |
| Several are late | 1.4 | 1.5 | 12 |
| All are late, so the client's machine paused | 1.1 | 1.2 | 2.7 |
| The writer sent a confirmation | 0 | 0.4 | 5.0 |
| Spans of over 3 ms in one server's loop | 1.7 | 0.7 | 5.7 |

No slow edit in that part of the repair met a move or a share that was behind. With twenty racks, a quarter of the files have exactly eight servers left, and an edit needs
F = 8. So it waits for the slowest of eight loops, which repair takes from 26% to 44% of a core. Most sampled stacks show the loop preempted, on a machine
whose two cores also run the network's tunnel at a higher priority. The writer then waited three more round trips before it fell back on a confirmation.

## Options

Each column is one repair, and each cell has 6,000 to 8,000 edits.

| Variant | Edit p50 / p99, ms | With the early confirmation, on other machines |
|---|---|---|
| As before | 6.8 / 21.8 | 6.8 / 18.9 |
| Fetches of 1 MiB instead of 256 KiB | | 7.4 / 22.0 |
| Receive, verify and recode on a second thread | 7.5 / 25.6 | |
| That thread with `SCHED_IDLE` | 6.8 / 22.0 | 6.7 / 20.7 |
| The idle thread, and writes of 180 KiB instead of 740 | 6.8 / 22.5 | |
| The idle thread, and fetches of 1 MiB | 6.6 / 18.7 | 7.0 / 20.0 |
| The idle thread, and the event loop under `SCHED_FIFO` | 7.7 / 25.6 | |
| The idle thread, and a confirmation after 0.75 round trips instead of 3 | **6.1 / 17.4** | |
| The idle thread, fetches of 1 MiB, and a confirmation after 0.4 round trips | | 6.9 / 21.2 |
| The thread at normal priority, and fetches of 1 MiB | | **6.8 / 18.7** |

Only the earlier confirmation is a clear gain. It costs seven requests and seven syncs whenever the eighth server is that late.

A real-time event loop made reads faster and edits slower. A commit completes in a kernel worker that is bound to the loop's core, which is the probable cause.

We kept the last row. The thread gains nothing by itself on two cores, but it lets a fetch be four times as large without blocking the loop, so that each fetch is one
write and needs no joining. `SCHED_IDLE` gained nothing, and could starve the repair of a saturated machine. With the larger fetches, pauses of three fetch durations gave
9.8 MiB/s in the simulator. They are now seven, which keeps 7 MiB/s.

The stacks also showed the loop inside a device flush, and commits behind other shares' writes. [Commit isolation](commit-isolation.md) has those.

## The floor

Bare TCP with the same failed servers had an edit p99 of 7.8 ms on the median client, and 6.8 ms with the repair's traffic added. So the network is not the cause.
What remains is the CPU of a repair: 22 ms for each rebuilt MiB on these machines, in a build without link-time optimization. Under half of it is on the second thread. The rest is
three sources' reads, encryption and sends, and the target's hashing and writes.

## Capped disks, and the later passes

The same twenty servers then ran with 3,000 I/Os a second and 30 files of 1 GiB. Variants of the confirmation's timer, the fetch size and the checkpoint's batch size
were within 1.4 ms of each other in the first pass. So with fewer slow edits, the earlier confirmation's gain is within the noise too.

The tail is in the later passes, in which a target fetches the groups that were edited during its copy. At 7 MiB/s those are 200 fetches a second, up to 64 at once.
One sample in ten of 100 ms was near or over the cap, and commits waited 40 ms. A short fetch is now charged a sixth of a full one instead of a sixteenth, four are in flight, and
a move never speeds up. Each row is one run, on different machines:

| Edit p99, ms | Healthy | Two racks down | First pass | Worst 20 s | Slowest edit | Moves |
|---|---|---|---|---|---|---|
| Before | 11 | 14 | 16-18 | 1,040 | 2,392 | 37 in 160 s |
| After | 15.5 | 18 | 20-22 | 55 | 87 | 28 in 205 s |

Over the whole repair that is 31.5 ms, or twice the healthy figure, so the target is missed. The repair also ends more slowly. Not tried: pacing the walk's requests for
hashes, writing scattered groups directly instead of through the log, and sending a target the writer's proposals so that it needs no later pass.

## Ninth shares first, and pacing by latency

On 16 local servers the doubling needed neither a disk nor a network. Files with eight servers had an edit p99 of 12.5 ms during repair, those with nine 9.3, and those with ten 7.2.
Every target ran at the pacer's floor of 7 MiB/s with its loop 17% busy, because eight fetch durations exceed that rate's interval once a fetch takes 6.5 ms.

| Change | Reason | Cost |
|---|---|---|
| A manager's trial read asks for no roots | It made the writers of degraded files send a quarter more requests | That read can wait 400 ms |
| A file with eight voters gets one share, and returns to the queue | Its edits stop waiting for the slowest server in half the time | A second placement, so only for shares of 2 MiB. A file with seven still gets all at once |
| A large share goes to the target with the fewest copies | Some targets had two copies while others had none | |
| The rebuild thread has a nice value of 10 | On one core it made the loop wait for 8% of the time. `SCHED_IDLE` could starve an urgent copy | |
| The rate falls from 36 to 7 MiB/s as small requests are delayed, by the rule that paces bulk writes | The floor was also the ceiling | A target sees only its own clients. Sources slow it only through the fetch's duration, and a server that starts during a repair has no usual latency to compare with |

In the simulator a busy catch-up now runs at over 30 MiB/s instead of 7. Neither that rate nor the effect of these changes on edit p99 has been measured on real processes.
