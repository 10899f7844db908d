# Figures of earlier builds

The manual had these figures before [those of 0.3.0](figures-of-0.3.0.md). The machine had 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and ext4 on one virtual disk. Figures are ranges over three runs on ten servers, and times are in ms.

## At the studio's load

These figures are of the earlier build `0046038`. A lone edit [now takes longer](peers.md#differences-between-builds), so expect higher edit latency and CPU.

The grid gets 1,250 operations a second of the studio mix, in an open loop for 150 s, at uniform offsets of eight files of 128 MiB. The
servers' data files are evicted from the page cache every second, but Truckee's own caches stay warm. CPU is the whole machine's for one
operation, including the [generator](../docs/bench.md) and the eviction. No operation failed, and no answer was wrong.

| Edit p50 | p99 | Read p50 | p99 | Slowest | CPU | Device reads / writes / flushes for each operation |
|---|---|---|---|---|---|---|
| 1.82-2.03 | 4.74-5.63 | 0.70-0.79 | 2.82-3.20 | 13-278 | 1.59-1.73 | 0.15-0.19 / 6.3-6.5 / 1.3-1.4 |

## Through NBD

The script fills eight files of 512 MiB, and runs fio through one export a file. Jobs last 8 s, which is too short for a steady state. They follow each
other without a pause, so each also pays for the previous one's background work. They are closed loops, in which a stall delays few
requests. CPU is that of servers, exports and fio for one operation. Mixes give latencies as reads / writes. The build is `8b17cf5`.

| Job | Files x depth | Rate | p50 | p99 | Slowest | CPU |
|---|---|---|---|---|---|---|
| 4 KiB read | 1 x 1 | 1,726-1,871/s | 0.50-0.53 | 1.2-1.9 | 9-12 | 1.07-1.17 |
| 4 KiB write | 1 x 1 | 682-710/s | 1.35-1.40 | 2.4-2.5 | 9-36 | 3.44-3.58 |
| Studio mix, Zipf 1.1 offsets | 8 x 16 | 17,573-20,564/s | 2.0-3.2 / 20-22 | 9.6-14 / 41-42 | 54-65 | 0.68-0.81 |
| Studio mix, uniform offsets | 8 x 16 | 12,382-14,730/s | 3.8-5.4 / 27-29 | 11-16 / 52-56 | 66-73 | 0.84-1.07 |
| The fill, in 4 MiB writes | 8 x 2 | 427-584 MiB/s | 105-142 | 194-240 | 243-287 | 70-115 |

The data fits in the servers' memory, and the mixes' reads also hit the client's cache, most with Zipf offsets. Sequential writes put 3.8 bytes on the disk for each byte, and the mixes 6.2 to 7.4.

## Against Ceph

Ceph 20.2.4 with three replicas ran the same jobs through librbd, alternating with that build. It had no encryption, authentication or client cache,
and put 3.2 bytes on the disk for each byte of a mix. The [journal](peers.md) has its configuration, and earlier comparisons with erasure-coded Ceph.
Each ratio compares adjacent runs, and favours Truckee above 1.

| Job | Ceph's rate | p50 | p99 | Slowest | CPU | Ratio of rates | Ratio of CPU |
|---|---|---|---|---|---|---|---|
| 4 KiB write, 1 x 1 | 485-507/s | 1.9-2.0 | 2.7-3.1 | 8-10 | 3.22-3.37 | 1.4 | 0.91-0.96 |
| Studio mix, Zipf | 20,903-25,503/s | 1.7-2.0 / 11-13 | 23-28 / 31-37 | 64-81 | 0.89-0.97 | 0.74-0.95 | 1.1-1.4 |
| Studio mix, uniform | 23,840-26,250/s | 2.0-2.1 / 14-15 | 14-15 / 27-31 | 48-54 | 0.89-0.93 | 0.52-0.57 | 0.87-1.06 |
| The fill | 666-723 MiB/s | 87-94 | 144-158 | 165-202 | 30-31 | 0.59-0.86 | 0.26-0.44 |

## Round trips

A proxy in front of 12 server processes counts the longest chain of requests and replies, including background ones. Paths have eight
components. Each figure is the median of three to nine runs after a first one.

| Job | Default | With `read_leases` | Target |
|---|---|---|---|
| `stat`, or a missing name | 0 | 0 | 0 |
| The same after the leases have expired | 1 | 1 | 1 |
| `open`, `read`, `close` | 2 | 1 | 2; 1 |
| `ls -l` of 2,000 files | 29 | 23 | 40 |
| `import numpy` from a virtual environment | 319 | 125 | 500; 180 |
| Start vim, save and quit | 25 | 23 | 60 |
| A save by rename | 13 | 14 | 14 |
| Read five OpenEXR frames of 8.4 MB | 704 | 16 | 19 with `read_leases` |
| `open`, and 1,000 reads of 100 blocks that are not cached yet (one run) | 1,006 | 104 | Each block is fetched once |
| `open`, 4 KiB `write`, `fsync`, `close`, at depth 1 or 8 | 3 | 3 | 3 |

Through an open descriptor, a durable edit takes one round trip, also after a pause. It takes two if it is unaligned and its segments are not cached, or is an append after a pause.
Directly after another machine's edit, `open` takes up to three. `scripts/benchmark-edits` measures such edits.

A mount's first use of a path also locates its files: 25 round trips for that `stat`, and about 600 for numpy. `ls -l` takes more rounds
on a machine so busy that it outlasts several lease terms.

A mount that keeps reading and writing below the root sends the root's servers one round of about six requests for each lease term.

| The first change after others have cached the file | Cost |
|---|---|
| `chmod`, an edit or a creation on a mount, with two holders | No further round trip: the recall overlaps the writer's promise |
| A 4 KiB write with 3,000 holders, all on the servers' machine | 81 ms, against 2.1 ms with none |
| Any of the mount's three with a stopped holder | 2.0 to 2.1 s |

## Transfers

`scripts/benchmark-transfers target/release/truckee --size-mib 512 --round-trip-ms N` copies random data to and from one file of a new grid, and
compares each copy. The machine is an otherwise idle virtual one with 32 cores, whose 12 servers share a disk. The proxy adds its own processing time to the delay.
Cells list each run of an earlier build in MiB/s; [writes have become slower](cost-of-correctness-fixes.md). Downloads write a new local file, and above 500 MiB/s their runs differ widely.

| Job | Loopback | 2 ms | 10 ms |
|---|---|---|---|
| `put` | 303, 310 | 291, 275 | 231 |
| Mount: `cp` over the file | 187, 318 | 313, 277 | 255 |
| Mount: `dd` in place, 1 MiB; 128 KiB | 392; 372 | 361 | 261 |
| NBD: `nbdcopy` to the export | 210, 239 | 219, 220 | 224 |
| NBD: `qemu-img convert` to the export, with `-W`; without | 173; 132 | 178; 112 | |
| `get` | 304, 1,744 | 532, 1,199 | 636 |
| Mount: `cp` from it. `cat` and `dd bs=1M` are within 6% | 537, 542 | 239, 229 | 79 |
| Mount: `dd bs=128K` from it | 174 | 39 | |
| Mount: `sendfile`, as in Python's `shutil` | 499, 919 | 654, 865 | 620 |
| Mount with `read_leases`: `cp` | 485, 1,365 | 422, 1,142 | 975 |
| Mount with `read_leases`: `dd bs=128K` | 903 | 827 | |
| NBD: `nbdcopy` from the export | 1,221, 1,363 | 1,339, 1,296 | 1,135 |
| NBD: `qemu-img convert` from the export | 1,207, 1,268 | 731, 929 | 654 |

The targets are 0.8 of `put` and `get`, and for writes 367 MiB/s: 70% of the disk's 1,746 MiB/s over the code's expansion.

| Miss | Floor | The rest |
|---|---|---|
| `read` without `read_leases` | A FUSE file system that answers from memory, with the same options, copies 1,500 MiB/s. If it waits 0.4 ms for each request it copies 990, and with 2.4 ms, 326 (128 KiB calls: 213 and 48) | The round takes 0.1 to 0.6 ms more than those waits with 128 KiB calls, and up to 1.2 ms more with 1 MiB calls, whose prefetch shares the servers with it |
| Writes below 367 MiB/s | Ten `fio` writers reach 1,286 MiB/s if they sync each 384 KiB, and 1,605 if they sync every tenth. At the store's 3.85 bytes for each byte, that is 334 to 417 | Servers write in smaller steps for a second after any small edit or cold read, such as a transfer's own lookup |
| NBD writes at 0.7 to 0.8 of `put`, and less with `qemu-img` | None measured | A write is answered only when it is durable. `nbdcopy` and `qemu-img -W` keep 16 MiB in flight on a connection, so each 8 MiB is a version, with five round trips of its own |

Uploads are slower while the servers also have [small requests](../docs/flow-control.md).

| A 60 GiB image with 32 extents of 1 MiB, at 2 ms | Seconds |
|---|---|
| `truckee put`; `cp`; `get` | 0.29; 0.36; 0.16 |
| `cp` to a mount; within it; from it | 0.28; 0.66; 1.12 |
| `nbdcopy`; `qemu-img convert` from an export | 1.06; 2.01 |

Each copy takes 120 MiB on the servers, and its `st_blocks` is 32 MiB.

## Bursts

Linux holds the inode's lock during an `fsync`, and a buffered write needs it exclusively. So threads that each write to one file and call `fdatasync`
share few commits. If 64 threads read or edit 4 KiB every 60 ms, as in the script's `burst` job, they fall behind, and an edit takes
[0.9 s at the median](mount-transfers.md#bursts) on loopback.

Open such a file with `O_DSYNC` instead. Those writes run in parallel and share their commits, which gave 64 threads over 15 times the rate.
