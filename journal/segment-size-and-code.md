# Segment size and erasure code

## Problem

Larger segments and wider codes store less. But an edit smaller than a segment must read and rewrite all of it, and each further
share is another message for every edit.

## Method

fio ran through NBD on four 64 MiB files, with one local server for each share, as `scripts/benchmark-nbd` does with
`CREATE_OPTIONS`. Figures are the mean of two alternating 4 s runs. CPU is client plus servers, and network bytes are the client's
TCP counters in both directions, both for one operation.

A first series on the shared disk was useless for time: stalls of seconds came from other load. The series below kept the stores on
tmpfs, so syncs cost nothing, which favours larger segments. Its two runs differ by up to 30%.

## Results

| Code, segment | Studio mix: CPU, network, write p50 | 4 KiB writes, 4 x depth 16: CPU, network | 4 KiB write, depth 1, p50 | 512-byte write, depth 1: p50, network |
|---|---|---|---|---|
| 3-of-10, 4 KiB | 0.74 ms, 70 KiB, 4.3 ms | 0.75 ms, 18 KiB | 1.37 ms | 1.53 ms, 37 KiB |
| 3-of-10, 8 KiB | 0.78 ms, 74 KiB, 6.2 ms | 0.93 ms, 43 KiB | 1.57 ms | 1.64 ms, 54 KiB |
| 3-of-10, 16 KiB | 0.83 ms, 88 KiB, 6.8 ms | 1.03 ms, 78 KiB | 1.65 ms | 1.64 ms, 89 KiB |
| 3-of-10, 64 KiB | 1.01 ms, 169 KiB, 8.9 ms | 1.87 ms, 285 KiB | 1.72 ms | 1.81 ms, 297 KiB |
| 8-of-16, 4 KiB | 1.18 ms, 72 KiB, 5.7 ms | 0.97 ms, 14 KiB | 1.51 ms | 1.89 ms, 47 KiB |
| 8-of-16, 16 KiB | 1.21 ms, 83 KiB, 8.4 ms | 1.47 ms, 66 KiB | 2.12 ms | 2.18 ms, 83 KiB |

Disk space for 1.5 PB is calculated from the record size and both tile slots. An aged 3-of-10 file with 4 KiB segments measured
3.99x.

| | 4 KiB | 8 KiB | 16 KiB | 64 KiB |
|---|---|---|---|---|
| 3-of-10 | 3.98x, 5.98 PB | 3.66x, 5.49 PB | 3.50x, 5.24 PB | 3.37x, 5.06 PB |
| 8-of-16 | 3.02x, 4.52 PB | 2.51x, 3.76 PB | 2.25x, 3.38 PB | 2.06x, 3.10 PB |

## Decision

The default stays 3-of-10 with 4 KiB segments. It has the lowest CPU and latency in every column, and an aligned edit reads
nothing first. 8 KiB saves 8% of the disks, but a 4 KiB write then needs a read first and over twice the network bytes.

8-of-16 saves 24% of the disks at 4 KiB and 43% at 16 KiB, for about 60% more CPU on the studio mix. On ten racks, its write quorum
is 14 and two racks hold up to 4 shares, so losing them stops writes. It suits files that are written once, on 16 racks or more.
