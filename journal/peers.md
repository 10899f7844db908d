# Against Ceph: the runs, and why the targets were missed

The goal was ten times the operations per CPU-second of erasure-coded Ceph, and three to five times its throughput. We reached
three to five times in CPU, and at best parity in write throughput. [Another entry](release-comparison.md#hardware-and-method) has the method and the
medians. Each comparison below ran on its own idle 32-core virtual machine. A cell lists runs 1, 2 and 3.

## Two comparisons with Ceph

| Figure | Ceph | `722b6ad` | Ceph, second time | `8851b79` |
|---|---|---|---|---|
| Fill with 4 MiB writes, MiB/s | 510, 432, 380 | 183, 185, 157 | 255, 327, 294 | 202, 165, 175 |
| 4 KiB write, depth 1: p50, ms | 3.85, 5.08, 4.49 | 1.78, 1.76, 1.83 | 4.56, 4.82, 4.01 | 1.55, 1.81, 1.76 |
| p99, ms | 8.16, 7.18, 6.26 | 4.82, 4.62, 7.18 | 6.13, 6.52, 5.54 | 5.15, 5.41, 7.05 |
| 4 KiB read, depth 1: p50, ms | 0.82, 0.90, 0.93 | 0.35, 0.34, 0.35 | 0.84, 0.90, 0.78 | 0.34, 0.35, 0.36 |
| 4 KiB writes/s, 8 x 16 | 2940, 2640, 3491 | 2338, 2512, 2867 | 3125, 3044, 3084 | 2808, 3167, 3323 |
| Slowest, ms | 274, 161, 134 | 4571, 5293, 3762 | 148, 161, 158 | 218, 169, 169 |
| CPU, ms | 7.40, 7.84, 7.28 | 1.24, 1.29, 1.34 | 8.13, 7.63, 7.55 | 1.52, 1.51, 1.38 |
| Studio mix, operations/s | 8241, 7244, 8409 | 8678, 8510, 6550 | 7370, 7191, 6808 | 4653, 5376, 3655 |
| Write p99, ms | 73, 83, 75 | 287, 259, 375 | 102, 103, 84 | 304, 317, 1132 |
| CPU, ms | 2.93, 3.04, 3.01 | 0.79, 0.82, 0.90 | 3.28, 3.21, 3.19 | 1.04, 1.03, 1.08 |
| Uniform mix, operations/s | 6255, 6351, 8447 | 4601, 6540, 6749 | 6351, 7136, 7160 | 4835, 8041, 7449 |
| Sequential write, MiB/s | 200, 142, 215 | 154, 165, 148 | 164, 190, 222 | 154, 163, 163 |
| Sequential read, MiB/s | 2445, 2302, 2399 | 2607, 2696, 2585 | 2435, 1976, 2334 | 2585, 2592, 2812 |
| One file, depth 64, edits/s | | 6496, 6559, 5459 | | 7761, 5882, 6046 |
| Studio mix again, operations/s | | | | 8506, 9493, 9686 |
| The mix with two servers frozen, operations/s | | 11491, 10180, 10726 | | 7313, 11513, 11226 |
| Slowest, ms | | 409, 633, 451 | | 344, 187, 129 |

The first studio mix lost 45% between the two commits, while Ceph's lost 13% between the two machines. That job starts directly
after the 4 KiB writes, and still had stalls of 1.3 to 4.6 s. The same job later in the run was twice as fast. We suspect the
checkpoints that the 4 KiB writes leave behind, but did not confirm it.

## Delaying writers before the log is full

Saturated servers stalled every request for 2 to 2.6 s at a full log. Syncing after every 64 or 256 checkpoint writes did not
shorten that. Commit `e2d489f` delays acceptances above 80% fill. In two noisy runs on a loaded machine it cut the slowest 4 KiB
write from 2.4-2.8 s to 0.09-1.0 s, and the mix's throughput was 13 to 25% lower.

We then timed the delay alone on an idle machine, in alternating runs of 8 s a job. "No delay" is `ed6cdb9` with
`MAX_WRITE_DELAY` set to zero; it skipped the two jobs at depth 1 that come first.

| Figure | `baseline` | `ed6cdb9` | No delay |
|---|---|---|---|
| 4 KiB writes/s, 8 x 16 | 3157, 3565, 2132 | 3041, 3523, 3050 | 3426, 1930, 3662 |
| Slowest, ms | 2424, 2143, 3663 | 156, 128, 133 | 2819, 5545, 2277 |
| CPU, ms | 1.34, 1.29, 1.38 | 1.60, 1.33, 1.53 | 1.24, 1.21, 1.24 |
| Studio mix, operations/s | 1373, 4090, 6463 | 4470, 6281, 4780 | 5910, 5917, 6748 |
| Slowest, ms | 3649, 2080, 2039 | 3384, 762, 1799 | 2629, 1014, 1667 |
| CPU, ms | 1.63, 1.22, 0.97 | 1.26, 0.94, 1.17 | 1.04, 0.86, 0.94 |

The delay makes the slowest 4 KiB write 20 times shorter. By the medians it costs 19% of the mix's throughput and 24% more CPU,
though only the 4 KiB writes' CPU ranges are disjoint. It does not remove the mix's stalls. It stays, because a stall of seconds
exceeds clients' timeouts, and it acts only when checkpoints fall behind.

## Where the limit is

These findings are from a loaded 32-core virtual machine.

- **One shared disk bounds write throughput, not CPU.** At checkpoint, a scattered 4 KiB edit costs each of ten servers two random
  device writes, the record and its leaf tile. The kernel's writeback throttling (`wbt_wait` in the profile) held them to about
  30,000 a second, on a disk that does 79,000 with direct I/O.
- **The studio mix has no hot spot.** The servers' event loops take 41% of the samples (acceptances 9, reads 6, TCP 8), their disk
  threads 23% and the export 36%. The kernel is about 38% in all. No user function exceeds 4%, except `memmove` at 7%.
- **Allocator settings were not kept.** Transparent huge pages gained about 6% on the mix and disabling purging about 7%, both
  within the noise.

## A wrong measurement

The script first took disk bytes from `write_bytes` in `/proc/PID/io`, which counts a whole folio for each dirtied page. It reported
54 bytes for each byte of 4 KiB writes where `/proc/diskstats` had about 22, and 86 to 89 in the first comparison. The script now
reads the device's counter, and the second comparison found 20. For Ceph, which uses direct I/O, the two counters agree within 3%
under load.
