# One machine: the distance to the measured floor

## Problem and method

The work on messages, checkpoints, buffers and caches was measured one change at a time. This run measures the sum. Default release builds of
`38dc9cb` (old) and `0046038` (new) ran the commands in [Performance](../docs/performance.md#method) on one machine. Each of three rounds ran, in this order:

| System | Load |
|---|---|
| Old | The NBD jobs for 12 s each, and the open loop for only 30 s |
| Ceph 20.2.4 | Four of the fio jobs, [configured as before](release-comparison.md#hardware-and-method) but with images of 256 MiB and OSDs of 2 GiB |
| New | The NBD jobs, and the open loop for 150 s |
| New, from `scripts/build-optimized` | The first three NBD jobs |
| Floor | 3 s of each load. This program has the same messages, TLS, client cryptography and log write, and no store or NBD |

The host's other tenants disturbed the run. The vCPUs waited for the host for 130, 228 and 942 s in all during the first two systems, and for 57,
259 and 170 s during the last three. The figures put the worst of it between the second profile-guided run and the third run of Ceph. No run is
omitted, but **the third old run overstates every gain**. The first two rounds are the fair comparison.

## Targets

Every target in this table is missed. CPU is in ms, for clients and servers together. Cells list the three rounds.
[The CPU of an edit](edit-path-cpu.md#distance-to-the-floor) has the profiles of what separates Truckee from the floor.

| Figure | Old | New | Target | Floor |
|---|---|---|---|---|
| CPU for an operation at the studio's load | 2.46; 2.22; 2.52 | 1.67; 1.59; 1.73 | 1.25 | 0.92; 1.13; 0.74 |
| CPU for an operation of the closed-loop mix, Zipf offsets | 1.20; 1.35; 1.78 | 0.62; 0.62; 0.71 | 0.30, a tenth of Ceph's | 0.27; 0.30; 0.27 |
| The same with uniform offsets | 1.28; 1.47; 1.68 | 0.76; 0.71; 0.88 | 0.31 | The same |
| CPU for a lone 4 KiB edit | 3.30; 3.27; 6.03 | 2.70; 2.59; 3.24 | 2.0 | 1.10; 1.96; 1.09 |
| CPU for a lone 4 KiB read | 0.87; 0.89; 1.69 | 0.71; 0.62; 0.75 | 0.5 | 0.36; 0.66; 0.35 |
| CPU for a sequential MiB written | 48.6; 30.6; 30.7 | 19.2; 18.6; 21.5 | 15 | 8.6 to 9.0 in an earlier run |
| Durable edits of one file a second | 6,801; 7,113; 6,130 | 11,479; 13,024; 9,815 | 20,000 | |
| Rate over Ceph's: Zipf mix | 1.34; 1.00; 0.62 | 2.85; 2.55; 2.50 | 3 | |
| Uniform mix | 1.28; 0.99; 0.97 | 2.11; 2.08; 2.00 | 3 | |
| 4 KiB writes, 8 x 16 | 1.71; 1.49; 1.59 | 2.30; 2.28; 2.31 | 3 | |

In the first row, Truckee's figures are the whole machine's, with the verifying generator and the eviction loop. The floor's are those of its processes alone.

## Every run

Times are in ms, and the rate is in operations a second. Bold marks a figure that is worse than the old one in all three rounds.

| Job | System | Rate | p50 | p99 | Slowest | CPU | Device bytes for each byte |
|---|---|---|---|---|---|---|---|
| `read_qd1` | Old | 2,081; 2,023; 689 | 0.46; 0.47; 1.20 | 0.75; 0.85; 4.29 | 9; 5; 11 | 0.87; 0.89; 1.69 | |
| | New | 2,431; 2,769; 2,268 | 0.40; 0.35; 0.42 | 0.64; 0.55; 0.65 | 7; 7; 7 | 0.71; 0.62; 0.75 | |
| | Profile-guided | 2,329; 959; 2,448 | 0.41; 0.59; 0.40 | 0.77; 4.49; 0.56 | 7; 10; 8 | 0.71; 1.18; 0.67 | |
| | Floor | 5,085; 1,227; 5,404 | 0.18; 0.68; 0.18 | 0.38; 3.32; 0.27 | | 0.36; 0.66; 0.35 | |
| `write_qd1` | Old | 764; 767; 296 | 1.29; 1.27; 2.97 | 1.79; 2.21; 8.72 | 7; 12; 25 | 3.30; 3.27; 6.03 | 8.2; 9.3; 15.4 |
| | New | 885; 919; 683 | 1.07; 1.04; 1.35 | 2.06; 1.93; 3.33 | 12; 9; 14 | 2.70; 2.59; 3.24 | **16.6; 16.8; 17.1** |
| | Profile-guided | 690; 203; 729 | 1.35; 4.42; 1.30 | 3.10; 12.5; 2.70 | 16; 20; 14 | 3.02; 6.86; 2.76 | 17.6; 20.2; 17.1 |
| | Ceph | 235; 233; 211 | 4.23; 4.29; 4.75 | 5.80; 5.60; 6.19 | 13; 12; 17 | 19.3; 19.3; 20.8 | |
| | Floor | 1,049; 403; 1,067 | 0.94; 2.15; 0.94 | 1.37; 6.42; 1.15 | | 1.10; 1.96; 1.09 | |
| `write_8x16` | Old | 4,970; 4,604; 3,429 | 12.4; 13.8; 22.4 | 111; 165; 221 | 167; 211; 235 | 1.63; 1.74; 1.91 | 13.3; 12.7; 13.7 |
| | New | 6,684; 7,012; 4,978 | **19.0; 18.5; 26.3** | 39; 33; 45 | 63; 60; 57 | 0.55; 0.51; 0.60 | 10.0; 10.0; 10.8 |
| | Ceph | 2,912; 3,082; 2,152 | 40.6; 38.5; 54.8 | 96; 95; 125 | 151; 147; 238 | 8.55; 8.40; 8.85 | |
| `seq_read` | Old | 2,182; 1,775; 1,349 | 14.1; 17.2; 22.7 | 31; 37; 50 | 58; 62; 78 | 7.68; 8.47; 9.38 | |
| | New | 3,325; 3,393; 2,282 | 8.8; 8.7; 12.0 | 25; 30; 42 | **83; 92; 114** | 6.30; 6.04; 6.81 | |
| `hot_file` | Old | 6,801; 7,113; 6,130 | 7.5; 7.5; 8.6 | 40; 31; 27 | 58; 48; 49 | 0.66; 0.62; 0.69 | 5.9; 5.7; 5.6 |
| | New | 11,479; 13,024; 9,815 | 5.5; 4.8; 6.5 | 11; 10; 12 | 21; 19; 23 | 0.26; 0.24; 0.29 | 4.2; 4.2; 4.2 |
| `seq_write` | Old | 248; 273; 194 | 123; 90; 110 | 459; 476; 692 | 625; 855; 795 | 48.6; 30.6; 30.7 | 3.8; 3.9; 3.9 |
| | New | 282; 314; 285 | 105; 74; 89 | 263; 333; 308 | 329; 343; 341 | 19.2; 18.6; 21.5 | 3.8; 3.8; 3.8 |

| Mix | System | Rate | Read p50 | Read p99 | Edit p50 | Edit p99 | Slowest | CPU |
|---|---|---|---|---|---|---|---|---|
| `mix_zipf` | Old | 10,477; 8,465; 4,079 | 3.9; 5.5; 18.2 | 12.3; 17.2; 62.1 | 27; 30; 58 | 257; 275; 329 | 930; 837; 442 | 1.20; 1.35; 1.78 |
| | New | 22,238; 21,733; 16,556 | 1.8; 1.7; 2.9 | 12.0; 11.3; 12.5 | 17; 19; 23 | 44; 44; 54 | 112; 90; 145 | 0.62; 0.62; 0.71 |
| | Profile-guided | 18,651; 6,487; 19,927 | 2.1; 11.5; 1.8 | 12.4; 43.8; 12.1 | 21; 42; 20 | 52; 93; 54 | 94; 141; 109 | 0.67; 1.06; 0.63 |
| | Ceph | 7,796; 8,507; 6,613 | 8.8; 8.5; 10.3 | 62; 55; 65 | 29; 26; 36 | 78; 70; 92 | 126; 141; 179 | 3.03; 2.97; 2.97 |
| `mix_uniform` | Old | 10,015; 8,232; 5,944 | 3.7; 4.6; 8.3 | 11.3; 14.4; 31.9 | 26; 30; 43 | 200; 242; 255 | 248; 291; 348 | 1.28; 1.47; 1.68 |
| | New | 16,507; 17,290; 12,297 | 2.8; 2.6; 4.0 | 14.6; 13.7; 17.7 | 24; 23; 32 | 58; 56; 68 | 98; 89; 103 | 0.76; 0.71; 0.88 |
| | Ceph | 7,826; 8,302; 6,135 | 9.6; 9.1; 11.6 | 43; 42; 55 | 33; 30; 44 | 75; 72; 96 | 118; 137; 162 | 3.13; 3.08; 3.20 |
| | Floor | 28,408; 18,783; 44,950 | 2.6; 4.9; 1.0 | 7.6; 15.7; 3.5 | 11; 11; 9 | 23; 26; 16 | | 0.27; 0.30; 0.27 |
| `open_mix` | Old | 1,239; 1,254; 1,242 | 2.11; 1.98; 2.14 | 5.12; 4.99; 5.38 | 3.23; 2.94; 3.36 | 9.73; 9.09; 12.3 | 22; 24; 27 | 2.46; 2.22; 2.52 |
| | New | 1,247; 1,251; 1,251 | 0.74; 0.70; 0.79 | 2.85; 2.82; 3.20 | 1.90; 1.82; 2.03 | 4.80; 4.74; 5.63 | 21; 13; 278 | 1.67; 1.59; 1.73 |
| | Floor | 1,267; 1,243; 1,269 | 0.70; 2.00; 0.36 | 3.24; 10.5; 1.67 | 2.33; 4.99; 1.35 | 5.94; 16.9; 3.80 | | 0.92; 1.13; 0.74 |

| The device in `open_mix` | Reads for each operation | Writes | Flushes | Bytes for each byte |
|---|---|---|---|---|
| Old | 4.91; 4.70; 4.81 | 6.35; 6.47; 6.17 | 1.16; 1.21; 1.08 | 8.85; 8.77; 8.67 |
| New | 0.16; 0.15; 0.19 | 6.50; 6.47; 6.25 | **1.37; 1.36; 1.26** | **9.19; 9.24; 9.03** |

## Interpretation

- The old generator's timer adds about 1.2 ms to each `open_mix` latency, and its removal is no gain.
- `open_mix` favours the new build: the eviction empties the page cache that the old one reads from, but not the new one's own caches, which
  hold these small files. The durations also differ, so the two include different proportions of checkpoint work.
- The new build's Zipf reads hit the [client's cache](client-cache.md). `mix_uniform` depends less on it, and takes 41 to 51% less CPU than before.
- `write_8x16` has a higher median, at a higher rate and with a p99 of about a third or less.
- Three results were not traced: a lone edit's doubled device bytes, the slowest sequential read, and the 278 ms in the third open loop.
- The profile-guided build shows no consistent gain here. Against the default build, a lone edit took 12% more CPU in the first round and 15% less in
  the third, and the second was disturbed. The two ran over four minutes apart, so this neither confirms nor refutes [the earlier 16%](profile-guided-build.md).

## An earlier comparison, which found three regressions

`4586a64` alternated three times with the old build, with NBD jobs of 5 s in the order below, then an open loop of 35 s on eight files of 32 MiB.
The old build's lone operations were faster on that host than above, so only figures within one table compare. Bold marks a figure for which every new run is worse than every old one.

| Job | Figure | Old | `4586a64` |
|---|---|---|---|
| `read_qd1` | p50 | 0.38; 0.38; 0.39 | **0.49; 0.51; 0.49** |
| | p99 | 0.61; 0.61; 0.60 | **0.72; 0.76; 0.75** |
| | CPU | 0.75; 0.73; 0.74 | **0.89; 0.92; 0.89** |
| | The servers' part | 0.39; 0.37; 0.39 | **0.50; 0.51; 0.51** |
| `write_qd1` | p50 | 1.12; 1.06; 1.07 | **1.34; 1.16; 1.22** |
| | p99 | 1.66; 1.54; 1.58 | **2.70; 2.44; 2.80** |
| | CPU | 2.96; 2.75; 2.86 | **3.48; 3.01; 3.24** |
| | Device bytes for each byte | 7.8; 8.0; 8.0 | **99; 93; 100** |
| `hot_file` | Edits a second | 6,650; 6,690; 6,713 | 8,781; 9,083; 7,951 |
| | p50 | 6.5; 6.7; 5.7 | 6.8; 6.6; 7.4 |
| | p99 | 51; 45; 56 | 15; 14; 16 |
| | CPU | 0.68; 0.71; 0.70 | 0.40; 0.37; 0.41 |
| `seq_write` | MiB/s | 239; 284; 368 | 334; 382; 301 |
| | p99 | 591; 633; 600 | 209; 127; 179 |
| | CPU | 50; 28; 27 | 19; 17; 20 |
| `seq_read` | MiB/s | 2,565; 2,487; 2,430 | **1,599; 1,649; 1,530** |
| | p99 | 22; 23; 24 | **35; 32; 36** |
| | CPU | 5.5; 5.6; 5.8 | 5.8; 5.6; 6.0 |
| `write_8x16` | Edits a second | 5,498; 5,375; 4,642 | 5,296; 4,480; 4,578 |
| | p50 | 7.7; 9.9; 10.6 | **22; 21; 24** |
| | p99 | 158; 154; 117 | 104; 417; 152 |
| | CPU | 1.29; 1.30; 1.45 | 0.81; 0.76; 0.83 |
| `mix_zipf` | Operations a second | 3,320; 2,128; 4,174 | 17,238; 17,328; 15,400 |
| | Read p99 | 20; 13; 19 | 13; 12; 14 |
| | Edit p99 | 3,339; 3,607; 2,701 | 56; 65; 93 |
| | CPU | 2.24; 2.90; 1.96 | 0.81; 0.80; 0.88 |
| `mix_uniform` | Operations a second | 12,475; 11,776; 11,163 | 14,870; 13,680; 12,852 |
| | Read p99 | 9.9; 11.7; 10.9 | **13.0; 15.3; 15.5** |
| | Edit p99 | 165; 150; 156 | 58; 65; 76 |
| | CPU | 1.12; 1.11; 1.20 | 0.91; 0.92; 0.96 |
| | The exports' part | 0.32; 0.31; 0.33 | **0.40; 0.40; 0.41** |
| `two_racks` | Operations a second | 16,463; 16,327; 14,718 | 22,888; 19,336; 20,635 |
| | Edit p99 | 101; 77; 98 | 33; 45; 45 |
| | CPU | 0.87; 0.89; 0.95 | 0.67; 0.74; 0.70 |
| `open_mix` | Edit p50 | 2.98; 2.98; 2.91 | 1.71; 1.82; 1.84 |
| | Edit p99 | 6.21; 6.53; 6.21 | 4.67; 5.06; 4.99 |
| | Read p50 | 1.84; 1.82; 1.82 | 0.66; 0.70; 0.71 |
| | Read p99 | 4.42; 4.42; 4.29 | 2.88; 2.98; 3.07 |
| | CPU of the whole machine | 2.11; 1.97; 2.00 | 1.49; 1.57; 1.58 |
| | Device reads for each operation | 2.35; 2.29; 2.55 | 0.48; 0.48; 0.49 |
| | Device flushes for each operation | 1.18; 1.23; 1.23 | **1.32; 1.39; 1.35** |

During `write_qd1`, `4586a64` wrote about 280 MiB/s to the device for 3 MiB/s of edits. We attributed that to the zeros that a growing log wrote; it now writes
them only 1 MiB ahead of its batches. We guessed that the slower sequential reads had less concurrency. That was wrong: they and the lone
reads [missed the caches](record-and-leaf-caches.md).
