# What the correctness fixes cost

Release builds of 3e0ac0a and a1511c7 ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC vCPUs and one ext4
disk. The grid was `truckee local up --servers 10`. Each load was `truckee bench run --duration 7s --offset-skew 0 --cache-size 0`, and the
mount's writes came from `dd oflag=dsync`. No operation failed. The commits after a1511c7 were not measured.

| Figure | 3e0ac0a | Median | a1511c7 | Median | Ratio | Against the range of 3e0ac0a |
|---|---|---|---|---|---|---|
| Lone 4 KiB edit p50, us | 911, 1183, 1039 | 1039 | 1007, 1055, 943 | 1007 | 0.97 | inside |
| Lone 4 KiB edit p99, us | 1679, 2559, 1967 | 1967 | 1919, 2367, 1839 | 1919 | 0.98 | inside |
| Lone 4 KiB read p50, us | 249, 275, 259 | 259 | 231, 247, 241 | 241 | 0.93 | below |
| Lone 4 KiB read p99, us | 527, 583, 559 | 559 | 495, 535, 511 | 511 | 0.91 | below |
| 4 KiB edits 8 x 16, /s | 6986, 6151, 6720 | 6720 | 7482, 6594, 6437 | 6594 | 0.98 | inside |
| 4 KiB reads 8 x 16, /s | 88824, 95087, 76846 | 88824 | 87112, 82649, 83961 | 83961 | 0.95 | inside |
| Studio mix 8 x 16, /s | 19918, 20047, 20656 | 20047 | 19973, 21028, 20434 | 20434 | 1.02 | inside |
| put 512 MiB, ms | 1486, 1814, 1457 | 1486 | 1757, 1487, 1673 | 1673 | 1.13 | inside |
| get 512 MiB, ms | 316, 321, 289 | 316 | 300, 302, 317 | 302 | 0.96 | inside |
| Mount O_DSYNC 4 KiB overwrites, /s | 773, 697, 692 | 697 | 713, 736, 709 | 713 | 1.02 | inside |
| Mount O_DSYNC 4 KiB appends, /s | 779, 702, 728 | 728 | 700, 752, 803 | 752 | 1.03 | inside |
| Mount, create 200 files of 1 KiB, ms | 1428, 1500, 1562 | 1500 | 1551, 1516, 1487 | 1516 | 1.01 | inside |
| Restart 1 killed server after the load, ms | 344, 344, 343 | 344 | 342, 340, 337 | 340 | 0.99 | below |
| Restart all 10 after the load, ms | 135, 205, 187 | 187 | 1366, 1362, 1109 | 1362 | 7.28 | above |
| B: restart all 10, empty, ms | 62, 57, 59 | 59 | 95, 56, 64 | 64 | 1.08 | above |
| B: restart 1 after SIGKILL, ms | 49, 45, 55 | 49 | 48, 47, 54 | 48 | 0.98 | inside |
| B: restart 1 after SIGTERM, ms | 33, 47, 29 | 33 | 52, 45, 51 | 51 | 1.55 | above |
| B: restart all 10 after one put, ms | 64, 63, 57 | 63 | 66, 56, 56 | 56 | 0.89 | below |
| B: first write after that restart, ms | 2131, 2137, 2131 | 2131 | 3139, 3140, 3139 | 3139 | 1.47 | above |
| B: second write, ms | 17, 16, 17 | 17 | 18, 16, 17 | 17 | 1.00 | inside |

Rows marked B come from a second series, of restarts only.

- The ranges of the steady loads are up to 26% wide, so a cost of about 10% could hide in them. The faster reads are no claim.
- Restarting ten busy servers takes 1.2 s longer. The cause was the search of the whole log for bug 19, which [its record](bugs/19-zeroed-log.md) has since replaced.
- The first write after that takes 1 s longer, which was the grace period of bug 21. Durable leases have since replaced it.
- These loads never idle, lock or map a file. They therefore miss the extra round trip of bug 23, the lease costs of bugs 22 and 28, and the
  slowdown of SQLite in WAL mode by bug 51, which a model tester measured at 12 to 25 times on a loaded machine.

## The later fixes

3e0ac0a and 58c8fae ran in the same way, with loads of 6 s. The host was oversubscribed: the virtual CPUs waited for about twice as long as they ran, and
a lone edit took four to eight times as long as above. So only large differences show. The durable leases and the fix of large writes came after 58c8fae.

| Figure | 3e0ac0a | 58c8fae | Ratio of the medians |
|---|---|---|---|
| Lone 4 KiB edit p50, us | 4479, 8447, 4607 | 8191, 4287, 4927 | 1.07 |
| Lone 4 KiB read p50, us | 1215, 1039, 735 | 1487, 1231, 1103 | 1.18 |
| 4 KiB edits 8 x 16, /s | 3421, 4015, 3643 | 3471, 3669, 3893 | 1.01 |
| Studio mix 8 x 16, /s | 2486, 3641, 3469 | 3324, 3663, 3445 | 0.99 |
| put 512 MiB, ms | 5913, 4176, 3847 | 5295, 4191, 5435 | 1.27 |
| get 512 MiB, ms | 3298, 2467, 797 | 967, 806, 772 | 0.33 |
| Mount, 2,000 O_DSYNC overwrites, ms | 16585, 11910, 11531 | 16556, 13052, 12887 | 1.10 |
| Mount, create 200 files, ms | 9109, 7383, 6092 | 9868, 6674, 5796 | 0.90 |
| Mount, `> file` over those 200, ms | 6362, 5366, 4042 | 17514, 14077, 11556 | 2.62 |
| Restart all 10 after the load, ms | 255, 174, 171 | 307, 166, 184 | 1.06 |

The redirection's cost is the trash copy of [bug 64](bugs/64-unfinished-rewrites.md). The lone read's median is just above the old range. The faster `get` is no claim.

## All fixes up to b53030f

3e0ac0a and b53030f alternated three times on a quiet host. Only the following figures were kept. A lone 4 KiB edit took 1.04, 1.01 and 1.09 ms
against 1.34, 1.28 and 1.46 ms. All fixes were measured together, and the causes were not traced.

| Figure | Ratio of the medians | Median against the range of 3e0ac0a |
|---|---|---|
| Lone 4 KiB edit | 1.29 | above |
| Lone read | 1.08 | inside |
| Rate of edits 8 x 16 | 0.94 | inside |
| put | 1.20 | not recorded |
| get | 0.88 | not recorded |
| O_DSYNC writes | 1.20 | not recorded |
| Writes under a lock file | 1.62 | not recorded |
| flock cycles | 1.08 | not recorded |
| File creation | 1.18 | not recorded |
| `> file` | 3.05 | not recorded |
| CPU | 1.20 | not recorded |

## All fixes up to fbabbb2

Release builds of 3e0ac0a and fbabbb2 alternated three times, the old one first, on an idle virtual machine with 32 AMD EPYC vCPUs. Each run was the
`scripts/benchmark-nbd` command in [Performance](../docs/performance.md#method), followed by `put`, `get` and the mount's loads on a new grid of ten
servers in ten racks. The mount's loads used `dd`, `flock`, shell redirection and fio, and the overwrites went to the file of 256 MiB. No command failed.
All fixes were measured together, and the causes were not traced. The commits after fbabbb2 were not measured.

CPU in a job's rows is for one operation. Write amplification is the bytes written to the device for each byte that fio wrote.

| Figure | 3e0ac0a | fbabbb2 | Ratio of the medians | Median against the range of 3e0ac0a |
|---|---|---|---|---|
| 4 KiB read 1 x 1, /s | 2432, 2183, 2578 | 2213, 2597, 2443 | 1.00 | inside |
| - p50, ms | 0.399, 0.436, 0.375 | 0.428, 0.371, 0.391 | 0.98 | inside |
| - p99, ms | 0.651, 0.741, 0.586 | 0.799, 0.602, 0.684 | 1.05 | inside |
| - maximum, ms | 8, 7, 8 | 8, 8, 8 | 1.00 | inside |
| - CPU, us | 705, 783, 667 | 787, 666, 709 | 1.01 | inside |
| 4 KiB write 1 x 1, /s | 835, 800, 896 | 715, 739, 706 | 0.86 | below |
| - p50, ms | 1.139, 1.171, 1.057 | 1.352, 1.286, 1.368 | 1.19 | above |
| - p99, ms | 2.179, 2.441, 2.073 | 2.245, 2.212, 2.245 | 1.03 | inside |
| - maximum, ms | 8, 13, 12 | 11, 11, 8 | 0.92 | inside |
| - CPU, us | 2756, 2910, 2563 | 3742, 3582, 3785 | 1.36 | above |
| - write amplification | 16.2, 16.5, 16.4 | 20.7, 19.3, 19.8 | 1.21 | above |
| Zipf mix 8 x 16, reads/s | 15721, 18011, 16635 | 16718, 19319, 19111 | 1.15 | above |
| - writes/s | 3949, 4448, 4196 | 4173, 4855, 4775 | 1.14 | above |
| - read p50, ms | 2.408, 1.729, 1.761 | 1.925, 1.581, 1.614 | 0.92 | below |
| - read p99, ms | 11.338, 9.503, 9.372 | 9.634, 8.094, 8.585 | 0.90 | below |
| - read maximum, ms | 43, 39, 25 | 27, 30, 38 | 0.77 | inside |
| - write p50, ms | 19.005, 19.005, 21.103 | 20.578, 17.695, 17.957 | 0.94 | below |
| - write p99, ms | 49.021, 41.157, 40.108 | 36.962, 35.389, 36.438 | 0.89 | below |
| - write maximum, ms | 73, 100, 57 | 51, 64, 55 | 0.75 | below |
| - CPU, us | 721, 624, 654 | 681, 589, 591 | 0.90 | below |
| - write amplification | 6.1, 6.1, 6.1 | 6.1, 6.0, 6.1 | 1.00 | inside |
| Uniform mix 8 x 16, reads/s | 12345, 13266, 13061 | 10637, 13815, 12771 | 0.98 | inside |
| - writes/s | 3103, 3336, 3268 | 2665, 3448, 3202 | 0.98 | inside |
| - read p50, ms | 3.555, 2.769, 2.703 | 3.719, 2.638, 2.736 | 0.99 | inside |
| - read p99, ms | 12.386, 9.765, 9.896 | 12.780, 8.454, 9.896 | 1.00 | inside |
| - read maximum, ms | 34, 36, 25 | 36, 20, 22 | 0.65 | below |
| - write p50, ms | 25.035, 26.345, 27.132 | 31.850, 25.821, 28.180 | 1.07 | above |
| - write p99, ms | 50.070, 50.594, 49.021 | 54.264, 45.351, 49.545 | 0.99 | inside |
| - write maximum, ms | 68, 69, 69 | 66, 55, 63 | 0.91 | below |
| - CPU, us | 859, 763, 758 | 958, 725, 769 | 1.01 | inside |
| - write amplification | 7.3, 7.3, 7.3 | 7.3, 7.3, 7.3 | 1.00 | inside |
| 4 KiB writes 8 x 16, /s | 6572, 5303, 6162 | 4991, 6796, 6621 | 1.07 | above |
| - p50, ms | 19.530, 24.248, 20.840 | 26.345, 19.005, 19.268 | 0.92 | below |
| - p99, ms | 35.389, 42.205, 38.011 | 45.875, 32.637, 34.341 | 0.90 | below |
| - maximum, ms | 47, 83, 51 | 72, 49, 54 | 1.06 | inside |
| - CPU, us | 573, 619, 538 | 786, 542, 579 | 1.01 | inside |
| - write amplification | 10.0, 10.2, 10.0 | 10.6, 9.9, 10.0 | 1.00 | inside |
| Sequential reads 8 x 4, MiB/s | 3110, 3063, 3092 | 2889, 3514, 3302 | 1.07 | above |
| - p50, ms | 8.978, 9.503, 9.372 | 9.503, 8.454, 8.716 | 0.93 | below |
| - p99, ms | 31.326, 34.341, 35.914 | 44.827, 25.035, 35.389 | 1.03 | inside |
| - maximum, ms | 129, 120, 74 | 113, 90, 89 | 0.75 | inside |
| - CPU, us | 6346, 6238, 6143 | 6433, 5825, 5999 | 0.96 | below |
| 4 KiB Zipf writes 1 x 64, /s | 11110, 12307, 11359 | 7793, 11888, 11573 | 1.02 | inside |
| - p50, ms | 5.669, 5.145, 5.472 | 7.963, 5.341, 5.472 | 1.00 | inside |
| - p99, ms | 11.076, 9.634, 10.551 | 16.318, 10.289, 11.207 | 1.06 | above |
| - maximum, ms | 17, 21, 52 | 27, 19, 18 | 0.90 | inside |
| - CPU, us | 269, 253, 262 | 439, 273, 276 | 1.05 | above |
| - write amplification | 4.2, 4.2, 4.6 | 4.2, 4.2, 4.2 | 1.00 | inside |
| Sequential writes 8 x 4, MiB/s | 337, 345, 431 | 296, 263, 306 | 0.86 | below |
| - p50, ms | 78.119, 73.925, 67.633 | 92.799, 106.430, 80.216 | 1.26 | above |
| - p99, ms | 274.727, 263.193, 168.821 | 283.116, 308.281, 379.585 | 1.17 | above |
| - maximum, ms | 352, 282, 267 | 607, 410, 419 | 1.49 | above |
| - CPU, us | 22268, 19375, 18309 | 25430, 18955, 19262 | 0.99 | inside |
| - write amplification | 3.8, 3.8, 3.8 | 3.8, 3.8, 3.8 | 1.00 | inside |
| put 256 MiB, ms | 1268, 1082, 1206 | 1520, 1242, 1390 | 1.15 | above |
| get 256 MiB, ms | 223, 210, 226 | 273, 211, 272 | 1.22 | above |
| Mount, 1,000 O_DSYNC 4 KiB overwrites, ms | 1313, 1227, 1308 | 2496, 1597, 1637 | 1.25 | above |
| Mount, the same under a lock file, ms | 1317, 1184, 1295 | 3096, 1985, 2265 | 1.75 | above |
| Mount, create 100 files of 8 KiB, ms | 935, 830, 929 | 1724, 1029, 1186 | 1.28 | above |
| Mount, `> file` over those 100, ms | 699, 606, 707 | 2861, 1745, 1880 | 2.69 | above |
| Mount, 100 flock cycles, ms | 577, 488, 543 | 916, 599, 641 | 1.18 | above |
| Mount, 8 threads x 300 random 4 KiB writes with fsync, one file, ms | 3171, 2617, 2765 | 6361, 3743, 4148 | 1.50 | above |
| Mount, 8 threads x 2,000 buffered random 4 KiB writes, one file, ms | 1584, 1500, 1612 | 4894, 3908, 3798 | 2.47 | above |
| Whole run, wall time, s | 124.4, 124.9, 125.3 | 140.4, 128.3, 132.2 | 1.06 | above |
| Whole run, CPU, s | 1006, 956, 952 | 1025, 969, 976 | 1.02 | inside |
| Whole run, vCPU wait for the host, s | 9.47, 7.19, 18.52 | 47.34, 0.78, 3.18 | 0.34 | below |

- The first run of fbabbb2 had the longest vCPU wait, and is its slowest in most loads. No run is omitted.
- Every run of fbabbb2 is slower than every run of 3e0ac0a in lone writes, the rate of sequential writes and all seven loads of the mount.
- The rates of the other six NBD jobs have overlapping ranges, so their higher medians are no claim.
- The ranges of `put` and `get` overlap too, and the ratio of `get` was 0.88 in the previous series.
