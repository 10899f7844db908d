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
