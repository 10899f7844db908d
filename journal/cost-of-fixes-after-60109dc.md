# What the fixes after 60109dc cost

## Total cost of all fixes

Up to a843424, a lone edit, a lone read and the studio mix's rate show no cost beyond the noise. With two servers down, that rate is 9% lower. The mix's write p99 at saturation is about 1.4 times as high.
One client's overlapping writes run at a sixth of their rate. `sync --delete` takes 5.8 times as long, a repeated `ls -l` on a default mount 4.1 times,
a SQLite commit 1.8 times, and a small file's creation or rewrite 1.4 to 1.5 times. [`nbdcopy`](#transfers) writes at 0.38 of its rate, and reads at 0.55.

| Figure | 60109dc | a843424 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| Lone 4 KiB edit, /s | 740, 805, 834 | 840, 788, 767 | 0.98 | inside |
| - p50, ms | 1.28, 1.18, 1.12 | 1.12, 1.22, 1.22 | 1.03 | inside |
| - p99, ms | 3.01, 2.33, 2.72 | 2.59, 2.37, 2.75 | 0.95 | inside |
| Lone 4 KiB read, /s | 3635, 3906, 3610 | 3642, 3665, 3551 | 1.00 | inside |
| - p50, ms | 0.26, 0.24, 0.27 | 0.26, 0.26, 0.27 | 1.00 | inside |
| - p99, ms | 0.44, 0.40, 0.46 | 0.46, 0.40, 0.41 | 0.93 | inside |
| Studio mix, operations/s | 23425, 20359, 22142 | 20885, 22898, 21235 | 0.96 | inside |
| - write p50, ms | 19.97, 25.09, 22.78 | 21.50, 20.48, 22.02 | 0.94 | inside |
| - write p99, ms | 50.17, 64.00, 56.83 | 83.97, 57.85, 80.89 | 1.42 | above |
| - read p50, ms | 1.09, 1.00, 1.02 | 0.94, 1.02, 0.93 | 0.92 | below |
| - read p99, ms | 5.82, 5.38, 5.63 | 5.50, 5.89, 5.38 | 0.98 | inside |
| One client's overlapping writes, /s | 5373, 5325, 5539 | 943, 837, 820 | 0.16 | below |
| - p50, ms | 2.85, 2.94, 2.78 | 16.64, 18.69, 19.20 | 6.56 | above |
| - p99, ms | 5.50, 4.42, 4.29 | 26.62, 36.35, 30.72 | 6.95 | above |
| `sync` of 500 new files, ms | 248.0, 272.5, 273.2 | 270.7, 316.0, 313.4 | 1.15 | above |
| `sync --delete` of them, ms | 44.4, 53.1, 50.9 | 297.2, 292.0, 311.9 | 5.84 | above |
| Mount, first `ls -l` of 500 files, ms | 1975.8, 1818.6, 1803.4 | 1876.9, 1840.0, 2215.6 | 1.03 | inside |
| - second | 388.9, 411.6, 428.0 | 1690.1, 1643.7, 1778.6 | 4.11 | above |
| With `--read-leases`, first `ls -l`, ms | 627.1, 710.9, 579.0 | 649.1, 619.2, 717.9 | 1.04 | inside |
| - second | 551.4, 653.7, 546.6 | 585.1, 547.5, 621.7 | 1.06 | inside |
| Mount, create a file (median of 100), ms | 7.25, 6.6, 6.3 | 8.8, 9.9, 9.9 | 1.50 | above |
| Mount, rewrite a file (median of 100), ms | 4.75, 4.3, 4.2 | 5.6, 6.8, 6.1 | 1.42 | above |
| Mount, SQLite commit (median of 50), ms | 21.85, 23.55, 20.1 | 37.3, 42.65, 40.15 | 1.84 | above |
| Two down, studio mix, operations/s | 21210, 22852, 24816 | 20873, 19974, 21151 | 0.91 | below |
| - write p50, ms | 21.50, 19.20, 18.94 | 21.25, 22.02, 20.99 | 1.11 | inside |
| - write p99, ms | 95.23, 54.27, 60.41 | 83.97, 94.21, 90.11 | 1.49 | inside |
| - read p50, ms | 1.09, 1.14, 1.09 | 1.04, 1.04, 1.04 | 0.95 | below |
| - read p99, ms | 7.17, 6.97, 6.53 | 6.85, 6.33, 6.66 | 0.96 | inside |
| Whole run, wall time, s | 42.5, 42.8, 42.4 | 44.8, 44.7, 46.1 | 1.05 | above |
| Whole run, CPU, s | 241, 237, 241 | 252, 260, 256 | 1.06 | above |
| Whole run, vCPU wait for the host, s | 0.53, 0.36, 0.30 | 0.16, 1.43, 0.40 | 1.11 | inside |

Release builds of 60109dc and a843424 alternated three times, the old one first and without a warm-up run, on a virtual machine with 32 AMD EPYC vCPUs and 128 GiB of memory.
It ran nothing else, but its host had other tenants. No command failed and no run is omitted. Each run started a new `truckee local up --servers 12 --no-manager`,
and ran these loads in order. Each `truckee bench` ran for 5 s. Small files have 1 KiB.

| Load | Method |
|---|---|
| Lone edit and read | `bench --files 1 --file-size 16MiB --sizes 4k/1 --offset-skew 0 --cache-size 0`, with `--read-percent` 0 and 100 |
| Studio mix | `bench --files 8 --file-size 16MiB --depth 16`, a closed loop |
| Overlapping writes | `bench --files 1 --file-size 256KiB --sizes 64k/1 --read-percent 0 --depth 16` |
| `sync` | A tree with one directory of 500 small files, to the grid |
| Mount | Default options. `ls -l` lists that directory twice. 100 small files are created and then rewritten, each by an open, a write and a close. SQLite inserts one row in each transaction, with its rollback journal |
| `--read-leases` | The two listings on a new mount |
| `sync --delete` | The same tree without its directory |
| Two down | The studio mix, right after `SIGKILL` of two servers |

No cause was traced; the earlier series below have the guesses. The ranges of the mix's write p99 overlap, but it was also higher in the previous series and [on larger files](#through-each-interface).
The second `ls -l` now takes almost as long as the first, unless the mount has `--read-leases`. All servers were on one machine, and a further round trip costs more on a real network.

### Through each interface

The same builds alternated three times with the two `scripts/benchmark-interfaces` commands of [Performance](../docs/performance.md#method). No operation failed.
**The host was busy, and disturbed 60109dc more**, so the higher rates of a843424 show no gain. Both builds saturate below the [figures of 0.3.0](figures-of-0.3.0.md).
Every run of a843424 has a higher edit p99 than every run of 60109dc in two loads: the library at saturation, and `O_DSYNC` at the studio's load.

| Figure | 60109dc | a843424 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| Studio's load, library, edit p99, ms | 6.78, 6.78, 9.34 | 7.17, 6.91, 6.72 | 1.02 | inside |
| - read p99, ms | 3.23, 3.30, 3.68 | 3.30, 3.20, 3.23 | 0.98 | inside |
| Studio's load, mount, edit p99, ms | 7.30, 7.62, 7.55 | 7.36, 20.99, 7.55 | 1.00 | inside |
| - read p99, ms | 3.49, 3.65, 3.39 | 3.62, 4.35, 3.49 | 1.04 | inside |
| Studio's load, `O_DSYNC`, edit p99, ms | 6.40, 6.72, 6.59 | 7.87, 8.96, 7.23 | 1.19 | above |
| - read p99, ms | 3.42, 3.23, 3.36 | 3.52, 3.90, 3.39 | 1.05 | above |
| Studio's load, NBD, edit p99, ms | 15.23, 8.19, 8.13 | 9.09, 6.98, 7.49 | 0.91 | below |
| - read p99, ms | 7.10, 3.74, 3.62 | 3.90, 3.87, 3.74 | 1.03 | inside |
| Saturation, library, operations/s | 13742, 16879, 16360 | 15051, 16375, 17139 | 1.00 | inside |
| - edit p99, ms | 63.5, 47.1, 54.8 | 76.8, 77.8, 74.8 | 1.40 | above |
| Saturation, mount, operations/s | 4629, 7126, 7650 | 7590, 8899, 8477 | 1.19 | above |
| - edit p99, ms | 215.0, 141.3, 137.2 | 124.9, 116.7, 139.3 | 0.88 | below |
| Saturation, `O_DSYNC`, operations/s | 9430, 10690, 11993 | 7712, 10306, 12956 | 0.96 | inside |
| - edit p99, ms | 101.4, 85.0, 103.4 | 188.4, 153.6, 78.8 | 1.51 | above |
| Saturation, NBD, operations/s | 12085, 7954, 8907 | 11330, 15336, 12453 | 1.40 | above |
| - edit p99, ms | 88.1, 192.5, 229.4 | 119.8, 74.8, 116.7 | 0.61 | inside |
| Whole run, vCPU wait for the host, s | 205.5, 114.4, 50.4 | 89.7, 34.8, 30.3 | 0.30 | below |

### Transfers

The same builds alternated three times with `scripts/benchmark-transfers target/release/truckee --size-mib 512 --round-trip-ms 0`. Every copy matched its source. Rates are in MiB/s.
Only `nbdcopy` is slower in every run, in both directions. The cause was not traced. The guess is that it now uses one connection: a writable export announces `CAN_MULTI_CONN` only with `--shared` ([bug 196](bugs/196-nbd-relay-replays-old-write.md)).
Single runs of other jobs fell to a third or less in both builds, so their ratios show neither a cost nor a gain.

| Figure | 60109dc | a843424 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| `put` | 335, 296, 308 | 316, 316, 264 | 1.03 | inside |
| Mount: `cp` over the file | 337, 297, 300 | 315, 300, 289 | 1.00 | inside |
| Mount: `dd bs=1M` in place | 350, 402, 334 | 400, 216, 370 | 1.06 | inside |
| Mount: `dd bs=128K` in place | 269, 362, 335 | 209, 104, 344 | 0.62 | below |
| NBD: `nbdcopy` to the export | 220, 282, 276 | 95, 170, 104 | 0.38 | below |
| NBD: `qemu-img convert` to the export | 138, 79, 124 | 77, 130, 126 | 1.02 | inside |
| The same with `-W` | 107, 243, 207 | 103, 233, 240 | 1.13 | inside |
| `get` | 289, 1805, 1590 | 1803, 1613, 1755 | 1.10 | inside |
| Mount: `cp` from it | 264, 520, 427 | 544, 505, 454 | 1.18 | inside |
| Mount: `cat` | 575, 582, 624 | 748, 604, 634 | 1.09 | above |
| Mount: `dd bs=1M` from it | 660, 631, 561 | 696, 614, 673 | 1.07 | above |
| Mount: `dd bs=128K` from it | 183, 194, 167 | 190, 196, 193 | 1.05 | inside |
| Mount: `sendfile`, as in Python's `shutil` | 351, 959, 864 | 877, 886, 954 | 1.03 | inside |
| Mount with `read_leases`: `cp` | 533, 1255, 1249 | 1503, 1402, 1386 | 1.12 | above |
| Mount with `read_leases`: `dd bs=128K` | 680, 828, 807 | 858, 775, 755 | 0.96 | inside |
| NBD: `nbdcopy` from the export | 1199, 1234, 1197 | 714, 626, 662 | 0.55 | below |
| NBD: `qemu-img convert` from the export | 1212, 1275, 1030 | 1445, 1322, 1368 | 1.13 | above |
| Burst, edit p50, ms | 39.3, 36.7, 41.4 | 41.0, 53.3, 36.5 | 1.04 | inside |
| - p99, ms | 104.6, 138.1, 116.7 | 82.1, 198.4, 69.2 | 0.70 | below |
| Burst, read p50, ms | 2.7, 2.6, 2.8 | 2.8, 3.0, 2.6 | 1.04 | inside |
| - p99, ms | 14.4, 61.9, 51.2 | 17.8, 133.6, 5.1 | 0.35 | inside |
| Whole run, vCPU wait for the host, s | 0.21, 0.58, 2.12 | 0.48, 0.39, 0.43 | 0.74 | inside |

## Fixes up to c9516b1

Release builds of 60109dc and c9516b1 alternated three times, the old one first and without a warm-up run, on a virtual machine with 32 AMD EPYC vCPUs,
128 GiB of memory and ext4. It ran nothing else, but its host had other tenants. No command failed and no run is omitted. [A later series](#fixes-up-to-cb8adb8) repeats a part.

**The host disturbed the builds unequally.** The vCPUs waited for 17 to 27 s in every run of c9516b1, and for 3 s or less in two runs of 60109dc.
The lone read, for which no bug's record states a cost in this load, has a p50 ratio of 1.17. So a ratio of about 1.2 may be noise, and the larger ratios may be overstated.

### Method

Each run started a new `truckee local up --servers 12`, and ran these loads in order. Small files have 1 KiB. A command's time includes its start and its connections.

| Load | Method |
|---|---|
| Lone edit and read | `truckee bench --duration 4s --files 1 --file-size 16MiB --sizes 4k/1 --offset-skew 0 --cache-size 0`, with `--read-percent` 0 and 100 |
| Mount | Default options. `ls -l` lists files that `sync` has uploaded. A creation is an open, a write and a close. `flock` is exclusive and uncontended, on one open file. SQLite inserts one row in each transaction, with `synchronous=full` |
| `sync` | One local directory to the grid: new, then with every file rewritten to 1,100 bytes, then unchanged |
| `truckee rm` | One command for each of 30 files, then `rm -r` of their directory with the other 100 |
| Studio mix | `truckee bench --duration 6s --files 8 --file-size 16MiB --depth 16`, a closed loop |
| Snapshot | The grid's first snapshot, then `get` of two files that have not changed since, with all servers up |

### Figures

| Figure | 60109dc | c9516b1 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| Lone 4 KiB edit, /s | 778, 749, 743 | 554, 630, 609 | 0.81 | below |
| - p50, ms | 1.23, 1.26, 1.25 | 1.58, 1.41, 1.46 | 1.17 | above |
| - p99, ms | 2.65, 2.78, 3.07 | 4.74, 4.22, 5.18 | 1.71 | above |
| Lone 4 KiB read, /s | 3876, 3575, 4219 | 3126, 3360, 3010 | 0.81 | below |
| - p50, ms | 0.24, 0.27, 0.23 | 0.27, 0.28, 0.30 | 1.17 | above |
| - p99, ms | 0.43, 0.48, 0.38 | 1.17, 0.76, 0.85 | 1.98 | above |
| Studio mix 8 x 16, reads/s | 17496, 11542, 18194 | 14368, 13277, 14042 | 0.80 | inside |
| - writes/s | 4393, 2942, 4574 | 3596, 3398, 3488 | 0.79 | inside |
| - read p50, ms | 1.00, 1.89, 1.04 | 1.02, 1.50, 1.41 | 1.36 | inside |
| - read p99, ms | 6.59, 16.00, 6.01 | 6.27, 11.52, 7.17 | 1.09 | inside |
| - write p50, ms | 21.76, 28.16, 19.97 | 25.60, 24.57, 25.86 | 1.18 | inside |
| - write p99, ms | 57.85, 86.02, 64.51 | 102.40, 80.89, 70.66 | 1.25 | inside |
| Mount, first `ls -l` of 500 files, ms | 855, 940, 910 | 900, 928, 1268 | 1.02 | inside |
| Mount, second `ls -l`, ms | 551, 610, 588 | 584, 611, 691 | 1.04 | above |
| Mount, create a file (median of 200), ms | 10.36, 9.07, 8.41 | 8.81, 9.05, 10.12 | 1.00 | inside |
| Mount, `rm` of those 200, ms | 607, 581, 575 | 645, 696, 814 | 1.20 | above |
| Mount, `flock` (median of 200), ms | 1.375, 1.650, 1.490 | 1.527, 1.881, 1.956 | 1.26 | above |
| Mount, unlock (median of 200), ms | 1.113, 1.286, 1.144 | 1.206, 1.489, 1.524 | 1.30 | above |
| Mount, SQLite commit, rollback journal (median of 50), ms | 24.1, 27.9, 24.9 | 28.1, 35.6, 37.4 | 1.43 | above |
| Mount, SQLite commit, WAL (median of 50), ms | 7.47, 8.19, 7.77 | 17.54, 10.74, 12.16 | 1.56 | above |
| `sync` of 600 new files, ms | 300, 301, 292 | 577, 370, 361 | 1.23 | above |
| `sync` of 600 changed files, ms | 232, 262, 250 | 671, 324, 385 | 1.54 | above |
| `sync` of 600 unchanged files, ms | 51.3, 70.1, 60.7 | 139.5, 64.2, 71.8 | 1.18 | above |
| `truckee rm` of a file (median of 30), ms | 25.1, 28.3, 26.6 | 45.3, 28.6, 31.4 | 1.18 | above |
| `truckee rm -r` of 100 files, ms | 33.2, 47.0, 35.1 | 98.4, 36.1, 42.7 | 1.22 | inside |
| `snapshot create`, ms | 3123, 3124, 3128 | 3132, 3129, 3137 | 1.00 | above |
| `get --snapshot`, 4 KiB (median of 15), ms | 23.3, 23.8, 60.1 | 23.4, 21.0, 24.9 | 0.98 | inside |
| `get`, 4 KiB (median of 15), ms | 22.1, 22.9, 23.4 | 21.1, 20.3, 23.0 | 0.92 | below |
| `get --snapshot`, 64 MiB (median of 3), ms | 111, 129, 131 | 123, 105, 139 | 0.95 | inside |
| `get`, 64 MiB (median of 3), ms | 117, 125, 123 | 126, 109, 122 | 0.99 | inside |
| Whole run, wall time, s | 35.5, 37.1, 36.1 | 38.9, 37.4, 39.1 | 1.08 | above |
| Whole run, CPU, s | 170, 155, 171 | 169, 164, 174 | 0.99 | inside |
| Whole run, vCPU wait for the host, s | 2.3, 43.5, 3.0 | 16.7, 27.3, 19.7 | 6.57 | inside |

### Causes

In these loads, every run of c9516b1 is slower than every run of 60109dc. All fixes were measured together and none was traced, so **each cause is a guess**,
from the cost that the bug's record states.

| Load | Ratio | Guessed cause |
|---|---|---|
| SQLite commit, WAL | 1.56 | The renewal before each further lock, of [bug 118](bugs/118-stopped-clock-grants-held-lock.md), and the commit at an unlock, of [bug 132](bugs/132-unlock-and-rename-precede-commit.md) |
| SQLite commit, rollback journal | 1.43 | Bug 118, and the fence of [bug 119](bugs/119-late-change-under-next-holder.md), which also renews the lease for the journal's removal |
| `sync` of changed files | 1.54 | Two directory versions and about four more round trips for each update, of [bug 166](bugs/166-moved-file-is-changed.md) |
| `sync` of new files | 1.23 | The flush of each new source file, of [bug 167](bugs/167-sync-stores-wrong-bytes.md), and the further listing of [bug 159](bugs/159-sync-destroys-its-source-and-aliases.md); or noise |
| `rm` on a mount | 1.20 | The reading of the servers' clocks after each removal, of [bug 117](bugs/117-client-clock-or-pause-ends-retention.md); or noise |
| `truckee rm` of a file | 1.18 | The same |
| Lone edit | 1.17 at p50, 1.71 at p99 | Probably noise, because the lone read changed alike. A real cost is not excluded |
| Lone read | 1.17 at p50, 1.98 at p99 | Probably noise |
| `snapshot create` | 1.00 (8 ms) | The catalog's further rounds, of [bug 113](bugs/113-repeated-create-protects-nothing.md) or [bug 114](bugs/114-new-and-old-disks-vote-on-the-catalog.md); or noise |

- A model tester saw 16 s against 3 s for a `sync` of 600 changed files, on unlike builds. Here it took 0.39 s against 0.25 s, and 0.67 s at worst.
- The ranges of `flock` and the unlock overlap, although their medians are about 1.3 times as high. Those of the mix, `ls -l`, creation and `get` overlap too.
- The mix's rates in 60109dc span a factor of 1.6, so their ratio of 0.80 neither shows nor excludes a cost.
- All servers were on one machine. A further round trip costs more on a real network.

## Fixes up to cb8adb8

60109dc and cb8adb8 alternated three times in the same way, on a quieter host. The vCPUs waited 20 s in the last run of cb8adb8, and about 2 s or less in the others. No command failed.
The loads on six racks had a grid of their own. A rewrite replaces a file of 1 KiB on a mount, and an overwrite is 4 KiB through one `O_DSYNC` descriptor. `sync --delete` removes a directory of 500 files.

| Figure | 60109dc | cb8adb8 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| Lone 4 KiB edit p50, ms | 1.14, 1.14, 1.17 | 1.09, 1.28, 1.44 | 1.12 | above |
| - p99, ms | 2.65, 2.69, 2.81 | 2.62, 2.75, 3.17 | 1.02 | inside |
| Lone 4 KiB read p50, ms | 0.25, 0.23, 0.25 | 0.22, 0.28, 0.28 | 1.12 | above |
| Studio mix, writes/s | 4113, 4546, 4264 | 4801, 4795, 4946 | 1.13 | above |
| - write p99, ms | 68.6, 52.7, 61.4 | 53.8, 41.0, 35.8 | 0.67 | below |
| Six racks, lone edit p50, ms | 2.53, 2.56, 3.01 | 3.20, 4.09, 4.00 | 1.56 | above |
| Six racks, studio mix, writes/s | 3689, 3002, 2919 | 3592, 2714, 2834 | 0.94 | below |
| - write p99, ms | 29.2, 35.8, 35.8 | 70.7, 78.9, 70.7 | 1.97 | above |
| - read p99, ms | 10.9, 13.3, 13.8 | 5.6, 5.1, 6.8 | 0.42 | below |
| Mount, first `ls -l` of 500 files, ms | 1619, 1491, 1507 | 1456, 1648, 1649 | 1.09 | above |
| Mount, rewrites 2 to 20 (median), ms | 4.8, 5.4, 4.8 | 6.9, 9.6, 7.8 | 1.61 | above |
| - rewrites 161 to 260, with 128 versions | 4.8, 4.5, 5.2 | 6.2, 7.5, 7.6 | 1.58 | above |
| Mount, a descriptor's first 16 overwrites (median), ms | 1.77, 1.52, 1.97 | 1.70, 3.13, 2.04 | 1.16 | above |
| - its next 484 | 1.70, 1.50, 1.85 | 1.49, 1.93, 1.77 | 1.04 | inside |
| Mount, SQLite commit (median of 100), ms | 25.1, 23.1, 28.7 | 40.1, 43.2, 42.7 | 1.70 | above |
| `sync` of 500 new files, ms | 232, 329, 262 | 285, 321, 334 | 1.22 | inside |
| `sync --delete`, ms | 50, 54, 66 | 294, 317, 338 | 5.8 | above |
| `get --snapshot` of an idle file, ms | 20.4, 19.7, 26.0 | 20.6, 23.2, 21.9 | 1.07 | inside |

- The main job on twelve racks shows no cost beyond the noise, so the earlier series' slower mix and edit p99 were probably the host's. The faster mix is no claim.
- On six racks an edit takes a third round for [bug 110](bugs/110-commit-during-rack-loss.md). The mix is a closed loop, so its waiting moves from the reads to the writes.
- A list of 128 versions makes a rewrite no slower than a short one does. The rewrite's own cost was not traced; the default's uncached lookups of [bug 118](bugs/118-stopped-clock-grants-held-lock.md) are a likely part.
- `sync --delete` marks each file, for [bug 155](bugs/155-bulk-commands-displace-files-in-use.md).

## Fixes up to 65b18c3

60109dc and 65b18c3 alternated three times in the same way, without a manager. The vCPUs waited under 0.5 s in each run, and no command failed. Each `bench` load ran for 4 s.
The overlapping writes are `--files 1 --file-size 256KiB --sizes 64k/1 --read-percent 0 --depth 16`. The tree has 500 files in 25 directories. The last two loads ran after two servers were killed.

| Figure | 60109dc | 65b18c3 | Ratio of the medians | Median against the range of 60109dc |
|---|---|---|---|---|
| Lone 4 KiB edit p50, ms | 1.23, 1.20, 1.25 | 1.12, 1.25, 1.33 | 1.02 | inside |
| - p99, ms | 2.75, 3.13, 3.10 | 2.46, 2.56, 3.20 | 0.83 | below |
| Studio mix, operations/s | 20793, 20945, 20636 | 22826, 18213, 18522 | 0.89 | below |
| - write p99, ms | 65.5, 50.7, 73.7 | 67.6, 100.4, 84.0 | 1.28 | above |
| One client's overlapping writes, /s | 4729, 4806, 4231 | 764, 715, 668 | 0.15 | below |
| `sync` of the new tree, ms | 245, 238, 247 | 258, 284, 302 | 1.16 | above |
| `sync` of the unchanged tree, ms | 53, 46, 54 | 66, 63, 66 | 1.24 | above |
| Mount, first `ls -lR`, ms | 1879, 1902, 1900 | 2125, 2105, 2095 | 1.11 | above |
| Mount, 2,000 redirected writes of 4 KiB, ms | 232, 237, 260 | 255, 264, 269 | 1.11 | above |
| Mount, SQLite commit (median of 50), ms | 22.9, 25.0, 26.3 | 38.4, 42.2, 39.5 | 1.58 | above |
| Two down, `sync --snapshot` of the tree, ms | 371, 399, 414 | 756, 865, 800 | 2.00 | above |
| Two down, studio mix, operations/s | 20809, 19600, 22114 | 17899, 18421, 18112 | 0.87 | below |
| - write p99, ms | 87.0, 84.0, 63.5 | 151.6, 128.0, 133.1 | 1.59 | above |

No cause was traced. Bug 346 gives each overlapping write a version of its own, which explains their rate, and probably the mix's, whose offsets are skewed.
In an outage, a snapshot read fences each file and stores a certificate, for [bug 121](bugs/121-liar-changes-a-snapshot.md) and [bug 293](bugs/293-snapshot-fence-blocks-a-file.md).
