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

## Three replicas beside 8b17cf5

The target was twice Ceph's rate for the mix through NBD, and it is missed. [Another entry](earlier-figures.md#against-ceph) has the method. Ceph came from Debian sid.

| Operations a second | Ceph | Truckee |
|---|---|---|
| Lone 4 KiB write | 507; 499; 485 | 696; 710; 682 |
| Mix, Zipf | 23,865; 20,903; 25,503 | 17,573; 19,794; 20,564 |
| Mix, uniform | 23,840; 24,574; 26,250 | 12,382; 13,904; 14,730 |
| Lone 4 KiB read | | 1,726; 1,740; 1,871 |

The mixes took 12 to 14 of 32 cores, and wrote 690 to 970 MiB/s to the one disk, where Ceph wrote 510 to 630. So the disk is the probable limit: twice Ceph's rate would take
2.2 GiB/s, since each of ten records is written to the log and again in place. `6236483` had a ratio of 1.0, but its files were half as large as Ceph's images. It did not run
here, so a regression is not excluded. The lone read followed the mixes, and came first in the earlier runs below.

## Through NBD with fbabbb2

The script fills eight files of 256 MiB, and runs fio through one export a file. Jobs last 12 s, which is too short for a steady state. They follow each
other without a pause, so each also pays for the previous one's background work. They are closed loops, in which a stall delays few
requests. CPU is that of servers, exports and fio for one operation. Mixes give latencies as reads / writes. The build is `fbabbb2`.

| Job | Files x depth | Rate | p50 | p99 | Slowest | CPU |
|---|---|---|---|---|---|---|
| 4 KiB read | 1 x 1 | 2,213-2,597/s | 0.37-0.43 | 0.60-0.80 | 8 | 0.67-0.79 |
| 4 KiB write | 1 x 1 | 706-739/s | 1.29-1.37 | 2.2 | 8-11 | 3.58-3.79 |
| Studio mix, Zipf 1.1 offsets | 8 x 16 | 20,891-24,174/s | 1.6-1.9 / 18-21 | 8.1-9.6 / 35-37 | 51-64 | 0.59-0.68 |
| Studio mix, uniform offsets | 8 x 16 | 13,302-17,263/s | 2.6-3.7 / 26-32 | 8.5-13 / 45-54 | 55-66 | 0.73-0.96 |
| 4 KiB writes | 8 x 16 | 4,991-6,796/s | 19-26 | 33-46 | 49-72 | 0.54-0.79 |
| Sequential 1 MiB reads | 8 x 4 | 2,889-3,514 MiB/s | 8.5-9.5 | 25-45 | 89-113 | 5.8-6.4 |
| 4 KiB writes, Zipf 1.1 offsets | 1 x 64 | 7,793-11,888/s | 5.3-8.0 | 10-16 | 18-27 | 0.27-0.44 |
| Sequential 1 MiB writes | 8 x 4 | 263-306 MiB/s | 80-106 | 283-380 | 410-607 | 19.0-25.4 |

The data fits in the servers' memory, and the mixes' reads also hit the client's cache, most with Zipf offsets. Sequential writes put 3.8 bytes on the disk for each byte.

## Erasure-coded Ceph beside 0046038

This comparison is of the earlier build `0046038`; the [next section](#differences-between-builds) shows how these jobs have changed.

Ceph 20.2.4 with fast EC 3+7 ran four of these jobs through librbd, in the same order and with the same sizes, alternating with that build.
It had no encryption, authentication or client cache; the [journal](measured-floor.md#problem-and-method) has the configuration.
Each ratio compares adjacent runs, and favours Truckee above 1.

| Job | Ceph's rate | p50 | p99 | Slowest | CPU | Ratio of rates | Ratio of CPU |
|---|---|---|---|---|---|---|---|
| 4 KiB write, 1 x 1 | 211-235/s | 4.2-4.8 | 5.6-6.2 | 12-17 | 19.3-20.8 | 3.2-3.9 | 6.4-7.5 |
| Studio mix, Zipf | 6,613-8,507/s | 8.5-10 / 26-36 | 55-65 / 70-92 | 126-179 | 2.97-3.03 | 2.5-2.9 | 4.2-4.9 |
| Studio mix, uniform | 6,135-8,302/s | 9.1-12 / 30-44 | 42-55 / 72-96 | 118-162 | 3.08-3.20 | 2.0-2.1 | 3.6-4.3 |
| 4 KiB writes, 8 x 16 | 2,152-3,082/s | 39-55 | 95-125 | 147-238 | 8.40-8.85 | 2.3 | 15-16 |

## Differences between builds

The studio's load and Ceph have not been measured with `fbabbb2`. That build alternated with `3e0ac0a`, which follows `0046038` and precedes the
[correctness fixes](cost-of-correctness-fixes.md). Each cell is its median divided by that of `3e0ac0a`.

| Job | Rate | Write p50 | CPU | Ranges of the rates overlap |
|---|---|---|---|---|
| 4 KiB write, 1 x 1 | 0.86 | 1.19 | 1.36 | No |
| Studio mix, Zipf | 1.15 | 0.94 | 0.90 | Yes |
| Studio mix, uniform | 0.98 | 1.07 | 1.01 | Yes |
| 4 KiB writes, 8 x 16 | 1.07 | 0.92 | 1.01 | Yes |
| Sequential 1 MiB writes | 0.86 | 1.26 | 0.99 | No |

Those builds ran `RUNTIME=12 IMAGE_MIB=256 scripts/benchmark-nbd BINARY read_qd1 write_qd1 mix_zipf mix_uniform write_8x16 seq_read hot_file seq_write`.
