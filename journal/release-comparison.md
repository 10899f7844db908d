# One machine: release 0.1.0 against one-round writes and storage format 2

## Every run

Commits `d553b42` (0.1.0) and `f344e74` alternated three times, on the machine in [Performance](../docs/performance.md#method).
NBD jobs lasted 5 s on eight files of 512 MiB. The open loop ran 1,500 operations a second for 7 s, on twelve servers and 60 files of 4 MiB.
A cell lists the runs in order. The new build's first NBD run failed, and its figures were lost, so its NBD cells have runs 2 and 3.
Times are in ms. The jobs are in the order in which they ran.

| Job | Figure | 0.1.0 | New |
|---|---|---|---|
| Fill | MiB/s | 167; 143; 148 | 298; 363 |
| `write_qd1` | p50 | 1.66; 1.91; 1.68 | 1.37; 1.19 |
| | p99 | 5.47; 3.88; 9.63 | 2.44; 2.21 |
| | CPU | 5.01; 5.58; 4.93 | 3.86; 3.45 |
| `read_qd1` | p50 | 0.33; 0.40; 0.40 | 0.55; 0.56 |
| | p99 | 0.54; 0.66; 0.63 | 1.01; 1.00 |
| | CPU | 0.69; 0.80; 0.80 | 1.25; 1.17 |
| `hot_file` | Writes/s | 6,763; 4,129; 5,928 | 7,814; 7,916 |
| | p99 | 19; 87; 23 | 33; 42 |
| `seq_write` | MiB/s | 231; 173; 128 | 334; 295 |
| | CPU | 25.3; 29.5; 27.1 | 20.9; 22.4 |
| | Disk bytes for each byte | 8.1; 8.0; 8.0 | 3.8; 3.9 |
| `seq_read` | MiB/s | 2,687; 2,229; 2,349 | 2,172; 2,055 |
| | CPU | 5.27; 6.28; 6.04 | 6.37; 6.62 |
| `read_qd1` again | p50 | 0.33; 0.40; 0.37 | 0.44; 0.48 |
| | p99 | 0.52; 0.64; 0.61 | 0.68; 0.79 |
| | CPU | 0.67; 0.81; 0.75 | 0.82; 0.93 |
| `write_8x16` | Writes/s | 3,999; 3,938; 4,070 | 4,596; 5,615 |
| | p99 | 101; 139; 118 | 287; 158 |
| | Slowest | 158; 160; 161 | 517; 570 |
| | CPU | 1.16; 1.31; 1.19 | 0.82; 0.83 |
| | Disk bytes for each byte | 17.4; 16.4; 16.7 | 6.2; 6.3 |
| `mix_zipf` | Operations/s | 2,559; 2,134; 5,438 | 8,875; 5,754 |
| | Read p50 | 2.3; 3.9; 3.9 | 3.8; 4.0 |
| | Read p99 | 76; 78; 63 | 14; 16 |
| | Slowest | 2,582; 2,678; 331 | 812; 1,929 |
| | CPU | 1.39; 1.60; 1.10 | 1.02; 1.11 |
| | Disk bytes for each byte | 14.1; 16.1; 10.5 | 6.7; 7.1 |
| `two_racks` | Operations/s | 7,686; 7,847; 12,167 | 13,884; 13,093 |
| | Slowest | 125; 182; 118 | 107; 110 |
| | Processes that exited | 0; 0; 0 | 1; 1 |
| Open loop, healthy | Edit p50 | 4.10; 4.22; 4.29 | 2.85; 2.85; 3.01 |
| | Edit p99 | 7.74; 7.62; 7.94 | 5.63; 5.70; 5.89 |
| | Read p50 | 2.00; 2.05; 2.02 | 1.86; 1.82; 1.90 |
| | Read p99 | 4.42; 4.29; 5.06 | 3.81; 3.84; 4.00 |
| | Requests for each operation | 8.79; 8.75; 8.78 | 8.83; 8.88; 8.75 |
| Open loop, two servers stopped | Edit p50 | 4.06; 4.35; 4.06 | 2.88; 3.04 |
| | Edit p99 | 7.74; 8.13; 7.42 | 5.76; 6.08 |
| | Read p50 | 1.95; 2.03; 1.95 | 1.79; 1.84 |
| | Read p99 | 4.16; 4.42; 4.29 | 3.52; 3.78 |

## What it showed

- **No NBD run of the new build was clean.** In run 1, writes failed with `EIO` in `mix_zipf` or `two_racks`, and the run's 140 s
  timeout then cut off its last open-loop job. In runs 2 and 3, one process exited during `two_racks`. fio saw no error, so it was
  probably a server. The script deletes the servers' logs, so these runs do not show the cause.
- An open-loop edit takes 0.67 of its former p50 and 0.74 of its p99, or 0.73 and 0.76 with two servers stopped. The targets
  were 0.6 and 0.5. Both builds' latencies include about 1 ms of the generator's timer, and a loopback round trip is cheap.
- Reads through NBD are slower: a lone one by 40% after the fill and by 24% later, and sequential ones by 10%. The likely causes are
  that direct writes leave the page cache empty, and that a server reads and hashes a whole group.
- The slowest of the saturating 4 KiB writes takes over three times as long.

## Earlier measurements of release 0.1.0

Everything below describes that release, and was not repeated.

### Hardware and method

The machine is an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and ext4 on one virtual disk.

| The disk alone, one run of fio | Limit |
|---|---|
| Sequential write / read, direct, 1 MiB at depth 16 | 1,516 / 1,600 MiB/s |
| Random 4 KiB writes, direct, depth 128 | 109,000/s |
| `fdatasync` after a 4 KiB write | 0.15 ms |

```sh
cargo build --release
RUNTIME=10 scripts/benchmark-nbd target/release/truckee write_qd1 read_qd1 write_8x16 mix_zipf mix_uniform \
    seq_write seq_read hot_file mix_zipf two_racks
```

The script starts ten servers, fills eight files of 512 MiB, and runs fio through one NBD export a file. Encryption, TLS,
verification and syncs are on, and the data fits in the page cache. Jobs follow each other without a pause. They are closed
loops, so a stall delays few requests: read the maximum as well as the p99. CPU is that of servers, exports and fio together.
The *studio mix* is 80% reads and 20% writes of 4 to 256 KiB, with Zipf 1.1 offsets. Unless stated, a figure is the median
(range) of three runs that alternate with the other system's.

Ceph 20.2.4 ran the same fio jobs through librbd with `rbd_cache = false`, without authentication or encryption:

| Part | Configuration |
|---|---|
| Daemons | One monitor, one manager and ten BlueStore OSDs on loopback, each OSD on a fully written file of 2.5 GiB |
| Data pool | `k=3 m=7 plugin=isa technique=cauchy stripe_unit=16384`, 128 placement groups, `allow_ec_overwrites`, `allow_ec_optimizations` |
| OSDs | `bluestore_debug_enforce_settings = ssd`, `osd_op_queue = wpq`, 8 shards of 2 threads, RocksDB's log limited to 384 MiB, a 128 MiB tcmalloc thread cache |
| Off | Scrubbing, the balancer, autoscaling and debug logs |

### Against Ceph

![Truckee's ratio to Ceph, and the target](images/ceph.svg)

A ratio above 1 favours Truckee. Loads are 8 files at depth 16 unless stated.

| Figure | Ceph | Truckee | Ratio | Target | Result |
|---|---|---|---|---|---|
| CPU, studio mix, ms | 3.21 (3.19-3.28) | 1.04 (1.03-1.08) | 3.1 | 10 | Missed |
| CPU, the mix with uniform offsets, ms | 3.25 (3.17-3.43) | 0.93 (0.91-0.94) | 3.5 | 10 | Missed |
| CPU, 4 KiB writes, ms | 7.63 (7.55-8.13) | 1.51 (1.38-1.52) | 5.0 | 10 | Missed |
| Studio mix, operations/s | 7,191 (6,808-7,370) | 4,653 (3,655-5,376) | 0.65 | 3 | Missed |
| 4 KiB writes/s | 3,084 (3,044-3,125) | 3,167 (2,808-3,323) | 1.0 | 5 | Missed |
| 4 KiB write, depth 1, p50, ms | 4.56 (4.01-4.82) | 1.76 (1.55-1.81) | 2.6 | 4 | Missed |
| The same, p99 | 6.13 (5.54-6.52) | 5.41 (5.15-7.05) | 1.1 | 4 | Missed |
| 4 KiB read, depth 1, p50, ms | 0.84 (0.78-0.90) | 0.35 (0.34-0.36) | 2.4 | 4 | Missed |
| The same, p99 | 1.34 (1.19-1.43) | 0.53 (0.53-0.55) | 2.5 | 4 | Missed |
| Sequential write, CPU for 1 MiB, ms | 27.8 (27.4-28.1) | 25.2 (23.7-25.9) | 1.1 | 2 | Missed |
| Sequential read, CPU for 1 MiB, ms | 4.86 (4.86-5.44) | 5.43 (5.05-5.48) | 0.9 | 2 | Missed |
| Sequential write, MiB/s | 190 (164-222) | 163 (154-163) | 0.86 | 283: 70% of the disk at 3.75 stored bytes a byte | Missed |
| Sequential read, MiB/s | 2,334 (1,976-2,435) | 2,592 (2,585-2,812) | 1.1 | 70% of the disk | Not shown: the data was cached |
| Slowest request of the studio mix, ms | 190 (145-260) | 2,295 (1,302-4,606) | 0.08 | | |
| Disk bytes for each byte: 4 KiB writes / mix / sequential | 19 / 6.2 / 3.5 | 20 / 9.9 / 8.1 | | | |

The mix starts directly after the 4 KiB writes. Repeated later in the same runs, it reached 9,493 operations/s (8,506-9,686) at
0.84 ms of CPU, and its slowest request took 278 ms (263-406). Ceph's mix was not repeated. In Ceph's runs the vCPUs waited 13 to
150 s in all for the host, against 1 s in Truckee's, which may understate Ceph's speed.

### Other targets

| Figure | Measured | Target | Result |
|---|---|---|---|
| 4 KiB edit of a 1 GiB file (`IMAGE_COUNT=1 IMAGE_MIB=1024`), p50 | 1.65 ms (1.65-1.76); Tahoe-LAFS 1,468 ms (1,321-1,581) | 500x | Met: 890x |
| Durable 4 KiB edits of one file, `truckee bench --files 1 --read-percent 0 --sizes 4k --depth 256` | 20,317/s (19,536-21,265), p99 28 ms | 10,000/s | Met |
| The same through NBD at depth 64 | 6,046/s (5,882-7,761), p99 24 ms | 10,000/s | Missed |
| Two of ten servers freeze under the mix: errors | None | None | Met |
| Slowest request | 187 ms (129-344) | 250 ms | Missed in one run of three |
| Read / write p99, against the healthy mix just before | 30 / 106 ms against 39 / 188 ms | 2x | Met |

Freezing two servers also takes their load off the shared disk, which flatters the last two rows. That many readers of one file
spread over all of its shares is tested in the simulation, and not timed.

Tahoe-LAFS 1.20.0 used an MDMF file at 3-of-10. Its figures are from nine operations, measured earlier on another machine of
the same type. Its edit moved 12 MB and took 2.2 s of CPU, and its 4 KiB read took 331 ms. It uploaded at 9.8 MiB/s and
downloaded at 13.7 MiB/s.

### Roofline

![CPU for each operation, and its floor](images/roofline.svg)

The floors are for this protocol at 3-of-10, and are sums of these measured costs:

| Work | CPU |
|---|---|
| An edit's [coding and hashing](hash-and-erasure-code.md): encoding, ten record checks, eleven tree paths and two signatures | 84 us |
| A read's verification and decoding | 7 us |
| One [TLS request](transport.md), both sides: alone / coalesced | 83 / 4 us |
| Waking a thread, as after a sync | 45 us |

| 4 KiB, depth 1 | Edit: floor | Measured | Read: floor | Measured |
|---|---|---|---|---|
| Requests | 20: two rounds to ten servers | 20 | 6 | 7: W roots, unless this client is the writer |
| Network | 13.8 kB of blocks | 28.7 kB | 4.1 kB | 8.2 kB |
| System calls | 120: four a request, two a sync | 320 | 28 for 7 requests | 47 |
| Wake-ups of servers | 40: one a request, one a sync | 85 | 7 | 7 |
| CPU | 2.6 ms | 5.06 ms | 0.59 ms | 0.70 ms |
| CPU with full batching | 0.16 ms | 1.51 ms at 8 x 16; 0.51 ms on one file | 0.03 ms | 0.19 ms at depth 16 |
| Disk bytes written | 82 kB: a page for each of 20 syncs | 200 kB | 0 | |
| Disk bytes with full batching | 13.8 kB | 81 kB at 8 x 16 | | |

The first four rows are from one 2 s run of `truckee bench` on a loaded machine, with `strace -c` for the system calls. There the
syncs were slow enough to move to another thread, so the edit's calls and wake-ups are upper bounds.

- **A lone read is near its floor,** which is the cost of its messages. Only fewer messages would lower it much.
- **Small writes are bound by the disk.** At checkpoint, a scattered edit costs each of ten servers two random writes: its record
  and its leaf tile. The disk allows 5,450 such edits a second, and Truckee reaches 58% of that with 5 of the 32 cores.
- **So are sequential writes.** A write of up to 1 MiB reaches the disk twice, in the log and in place, so 163 MiB/s are 87% of the
  disk's bandwidth.

### Against the baseline

The tag `baseline` is the first build that ran on separate machines. Both builds ran under the same script with `RUNTIME=8`, on
another machine of the same type. Only the rows in bold have ranges that do not overlap.

| Figure | Baseline | 0.1.0 |
|---|---|---|
| 4 KiB write, depth 1: p50, ms | 2.18 (2.06-2.34) | 1.86 (1.61-2.41) |
| p99, ms | 7.96 (5.21-11.5) | 4.49 (4.42-5.34) |
| CPU, ms | 6.98 (6.80-7.45) | 5.30 (4.70-7.20) |
| **Disk bytes for each byte** | 68 (66-71) | 44 (41-47) |
| 4 KiB read, depth 1: p50, ms | 0.40 (0.35-0.42) | 0.37 (0.32-0.45) |
| 4 KiB writes/s, 8 x 16 | 3,157 (2,132-3,565) | 3,050 (3,041-3,523) |
| CPU, ms | 1.34 (1.29-1.38) | 1.53 (1.33-1.60) |
| **p50, ms** | 17 (16-21) | 32 (26-36) |
| **Slowest, ms** | 2,424 (2,143-3,663) | 133 (128-156) |
| Studio mix, operations/s | 4,090 (1,373-6,463) | 4,780 (4,470-6,281) |
| CPU, ms | 1.22 (0.97-1.63) | 1.17 (0.94-1.26) |

A server whose log is nearly full delays each writer. That shortens the slowest write, at the price of the higher median
and [about a fifth of the mix's throughput](peers.md) on a saturated disk.

### Interfaces

`scripts/benchmark-interfaces target/release/truckee`, one run on 12 servers. A single operation is a median, with one in flight.
Each call of the command line starts a process and opens its connections.

| ms, unless stated | Library | Command line | NBD | Mount | HTTP |
|---|---:|---:|---:|---:|---:|
| Put 200 MiB, MiB/s | 535 | 517 | 112 | 358 | 457 |
| Get 200 MiB, MiB/s | 1,234 | 1,206 | 315 | 475 | 718 |
| Start, open, read 4 KiB | 5.57 | 11.4 | 13.4 | 14.5 | 12.2 |
| Read 4 KiB | 0.38 | 11.3 | 0.37 | 0.55 | 0.71 |
| Edit 4 KiB | 1.93 | 14.9 | 2.08 | 2.15 | 2.74 |
| Edit 100 B | 2.12 | 16.0 | 2.21 | 2.50 | 2.99 |
| Stat a small file | 1.44 | 13.0 | | 1.43 | 1.67 |
| Read a small file | 0.92 | 14.9 | | 2.57 | 1.21 |
| `ls`, 1,000 files | 5.80 | 17.9 | | 7.09 | 13.0 |
| `ls -l`, 1,000 files | 162 | 261 | | 573 | |
| Create a small file | 4.83 | 22.4 | | 8.32 | 5.47 |
| Create a directory | 5.17 | 19.8 | | 5.44 | 4.71 |
| Remove a file | 2.40 | 18.5 | | 3.04 | 3.08 |
| Rename a file | 3.45 | 16.2 | | 4.45 | |
| `cp -r` to the grid, 300 files | | 237 | | 3,854 | |
| `cp -r` from the grid | | 160 | | 1,564 | |
| `rm -r` | | 50.9 | | 2,208 | |

### Ageing, file size and cold data

The first two tables are from fio through NBD on ten servers, with other load on the machine. Each is the mean of two or three
alternating runs of 4 to 12 s, and runs of one job differ by 20% or more. The target is that ageing and file size cost at most
20%. Ageing meets it. File size meets it except for the CPU of writes, which rises by 26%.

| 256 MiB file | Fresh | Overwritten ten times at random |
|---|---|---|
| Sequential read | 476 MiB/s, 4.6 ms CPU a MiB | 457 MiB/s, 4.4 ms |
| Studio mix, depth 16 | 3,010/s, 1.49 ms CPU | 2,540/s, 1.59 ms |
| One share's layer | 98.1 MiB | 102.2 MiB |

The layer grows once, when each tile gets its second slot. The history grows by 512 bytes a version, up to 8 MiB a share.

| 1024 written extents of 256 KiB | In a 1 GiB file | In a 60 GiB file |
|---|---|---|
| 4 KiB reads, depth 16 | 13,850/s, 186 us CPU | 13,590/s, 174 us |
| 4 KiB writes, depth 16 | 1,620/s, 1.98 ms CPU | 1,620/s, 2.50 ms |

For cold data, the whole script ran with `RUNTIME=6` in a memory cgroup of 3 GiB, a fifth of the stored bytes. The figures are
the median (range) of three alternating runs on an idle machine.

| Job | No limit | 3 GiB |
|---|---|---|
| 4 KiB read, depth 1: p50, ms | 0.38 (0.31-0.43) | 0.57 (0.45-0.61) |
| p99, ms | 0.59 (0.53-1.35) | 2.77 (1.50-2.83) |
| The mix with uniform offsets, operations/s | 5,384 (5,372-8,216) | 2,448 (2,434-2,612) |
| CPU, ms | 1.01 (0.90-1.25) | 1.69 (1.53-1.81) |
| Sequential read, MiB/s | 1,400 (1,205-2,998) | 1,030 (825-1,116) |

In those runs a cold read blocked the server's event loop, which it no longer does.

## Memory of transfers

Each figure is one run's peak resident memory on a 32-core AMD EPYC virtual machine. In the `large_file` test at 4 GiB, under heavy unrelated
load, `put` of release 0.1.0 took 135 MiB and `get` 70 MiB. A 1 GiB `PUT` and then its `GET` with curl, against 12 local servers, took the
HTTP gateway to 143 MiB.
