# The tail through failures on 40 machines

## The question

Does edit p99 stay within 20 ms, and read p99 within 15 ms, with two racks silent, two liars and repair, **when each server has its own cores, disk and network?**
If not, which of the three costs most, and how fast does a busy target rebuild?

One machine cannot say. There, repair takes edit p99 to 1.8 times the healthy figure, but all servers share one scheduler and one disk, and a round trip takes 50 us.
The [latency pacer](repair-tail.md#ninth-shares-first-and-pacing-by-latency) may raise a target's rate from 7 to 36 MiB/s. It has never met a disk of its own or a network that costs CPU.

Forty two-core servers in 20 racks are the smallest grid in which two racks leave files with eight, nine and ten servers, and enough idle targets. Earlier builds have figures at that size.
Ten client machines offer the studio's load. One short run measures the build before this work, to find what sets its tail. A second compares the result with 6236483.

## The first run

Commit 58e11cbf, by `scripts/benchmark-machines`. Each unselected client machine had two files of 1 GiB and 18 of 128 MiB, with uniform offsets and a file skew of 0.5. Disks were capped at 3,000 I/Os a second.
This is one run of 5,000 operations a second, **without liars**. No operation failed, and no answer was wrong. Processors differ by up to 2x between machines.

| State | Seconds | Edit p50 / p99 | Read p50 / p99 | Slowest | A server's cores; I/Os a second |
|---|---|---|---|---|---|
| Healthy | 46 | 3.6 / 11.8 | 2.8 / 8.7 | 38 | 0.20; 1,216 |
| Two racks silent | 22 | 3.6 / 9.9 | 2.7 / 7.6 | 26 | 0.17; 1,126 |
| Their repair, unfinished | 86 | 3.8 / 11.1 | 2.8 / 8.1 | 86 | 0.23; 1,257 |

We expected repair to double the tail, and the pacer to run near 36 MiB/s. Both guesses were wrong. Repair cost nothing measurable, and a target rebuilt 6.0 MiB/s, which is below the pacer's floor.
The 44 ms of an earlier build came from other hosts and from larger files, so the difference is not a measured gain.

Bare TCP had an edit p99 of 4.2 ms before the load and 18 ms after it, and a read p99 of 22 and 48 ms, on the median machine. A floor cannot be three times the product's latency, so those tails are not one.
The bare load has no hedging, and one slow machine could cause them. We did not find the cause.

The machines then stayed idle for 30 minutes and were reclaimed, before the parts with liars, the farm's reads and saturation had run. That wasted 61 of the run's 83 core-hours.
A later run should submit all its steps, the collection of results and the machines' release together.

## The second run

The first left the question open for liars, for the farm's reads and for saturation. This one repeats the setup for only those, in one batch of about ten minutes. It does not compare with 6236483, since no speed change has landed in between.

It took six minutes and 14 core-hours. [The manual](../docs/separate-machines.md#40-servers) has the table.

| Finding | Evidence | Next step |
|---|---|---|
| Liars beside two racks stop a few files' edits for up to 16 s | Five of ten client machines had edits over a second. The manager failed to move three files with "needs 7 of the servers and got 6". We did not record which files the slow edits had, so that they are the same is an inference | Record a history. About 1.1% of files are in that state on 40 servers, which is just enough to set the p99. On 600 with two liars it is 0.001%, so a good p99 there will not show that this is fixed |
| Repair stays at the pacer's floor | 7.4 MiB/s for each target, with servers at 0.29 cores and 1,383 of 3,000 I/Os a second | The pacer slows down when 0.25% of small requests are late. These disks may do that without any repair; that is not checked |
| One liar was quarantined only after two minutes, and the other not in 150 s | The manager counted the second as down from its restart on, while `status` reached it | Not diagnosed |
| The farm's load misses the targets without any fault | 2,320 of 3,000 I/Os a second, and 0.37 cores. It came 30 s after the closed loop, so checkpoints may have added to it | Repeat it without the cap, to tell the disks from the client machines |
| Saturation is 43,750 a second | A server's process used 0.72 cores, or 0.66 ms for each operation, and its machine 1.45 of 2. The tunnel's process took a fifth of the machine. No function of the server had over 3%. Client machines were as busy | 90,000 needs fewer packets and I/Os for each operation, since there is no hot function |

Bare TCP's tail was low again in this run, so the first run's was probably one machine's.
