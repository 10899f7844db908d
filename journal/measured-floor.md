# One machine: the distance to the measured floor

## Problem and method

The work on messages, checkpoints, buffers and caches was measured one change at a time. This run measures the sum. Release builds of
`38dc9cb` (old) and `4586a64` (new) alternated three times on one idle machine, with the commands in
[Performance](../docs/performance.md#method): NBD jobs of 5 s on eight files of 256 MiB, then an open loop of 35 s on eight files of 32 MiB.
The plan called for runs of 150 s; these do not show a steady state. The floors are earlier measurements of a program with the same
messages, TLS, client cryptography and log write, and no store.

## Targets

Every target in this table is missed. CPU is in ms, for clients and servers together.

| Figure | Old | New | Target | Floor |
|---|---|---|---|---|
| CPU for an operation at the studio's load | 1.97-2.11 | 1.49-1.58 | 1.25 | 0.9 |
| CPU for an operation of the closed-loop mix, uniform offsets | 1.11-1.20 | 0.91-0.96 | 0.4, a tenth of Ceph's | 0.2 |
| CPU for a lone 4 KiB edit | 2.75-2.96 | **3.01-3.48** | 2.0 | 1.3 |
| CPU for a lone 4 KiB read | 0.73-0.75 | **0.89-0.92** | 0.5 | 0.37 |
| CPU for a sequential MiB written | 27-50 | 17-20 | 15 | |
| Durable edits of one file a second | 6,650-6,713 | 7,951-9,083 | 20,000 | |

## Every run

Jobs and runs are in the order in which they ran. Times are in ms. Bold marks a figure for which every new run is worse than every old one.

| Job | Figure | Old | New |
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

## Interpretation

- The old generator's timer adds about 1.2 ms to each `open_mix` latency, and its removal is no gain. Without it, the medians are
  unchanged and the 99th percentiles differ by about 0.3 ms at most.
- `mix_zipf` overstates the CPU gain. The old build stalls for about 3 s of the 5 after the burst of 4 KiB writes, and the new one's
  Zipf reads hit the [client's cache](client-cache.md), as they do in `two_racks`. `mix_uniform` is the fair comparison: a fifth less CPU.
- `open_mix` uses small files, so its fall in device reads says little about data that exceeds the caches.
- During `write_qd1` the new build wrote about 280 MiB/s to the device for 3 MiB/s of edits. The probable cause is the log's growth
  after the fill, which writes zeros at up to 50 MiB/s on each of the ten servers. That may explain part of the regression in both
  depth-1 jobs. No run on a settled grid has confirmed it.
- Sequential reads lost 36% of their throughput at about equal CPU for each MiB, which suggests less concurrency. The cause was not profiled.

## Profile-guided build

The same run was to time the binary of `scripts/build-optimized` on the NBD jobs, on which it is not trained. The script ran beside the
two release builds, and was still compiling at its timeout of 540 s, so there is no figure. An earlier trial saved 10% of the CPU at the
studio's load, but it was trained on a similar load.

[A later trial](profile-guided-build.md) completed the build and measured it.
