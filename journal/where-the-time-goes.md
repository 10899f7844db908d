# Where the time of the main job goes

This is a first table, from one run of each kind with `scripts/benchmark-time-use`. Nothing was optimized.

## Size and method

**This is not the full size.** The grid has 600 server processes in 40 racks, but all of them and the clients share one virtual machine with 32 AMD EPYC vCPUs and one disk.
The load is the studio mix in an open loop at 5,000 operations a second, a fifteenth of the studio's, from 300 clients with a file of 4 MiB each. The files' rates have a Zipf exponent of 0.8.

The build is a release build of `db891a2a`. Each phase lasted 20 s on ext4, or 15 s on tmpfs, where a sync costs nothing. The first phase follows the upload at once. Two racks are killed just before the second,
and their repair was unfinished at its end. Every answer was verified, and none was wrong. Latency counts from the intended start, and includes the operations that failed.

The limits are the best rounds of [the measured floor](measured-floor.md), a program with the same messages, cryptography and log write on one machine: 0.18 ms for a lone 4 KiB read, 0.94 ms for such an edit, and
0.74 ms of CPU for an operation of the mix. They were not measured again, and a request of the mix is ten times as large.

## The table

Times are in ms.

| | Limit | tmpfs | tmpfs, two racks down | One disk | One disk, two racks down |
|---|---|---|---|---|---|
| Read p50 / p90 | 0.18 | 37 / 276 | 27 / 241 | 9,724 / 23,663 | 96 / 1,261 |
| Read p99 / slowest | | 1,776 / 3,601 | 1,850 / 3,501 | 29,265 / 31,492 | 2,889 / 12,835 |
| Edit p50 / p90 | 0.94 | 46 / 186 | 37 / 181 | 8,056 / 19,045 | 962 / 1,727 |
| Edit p99 / slowest | | 402 / 808 | 352 / 606 | 28,651 / 31,263 | 2,753 / 10,687 |
| Failed reads / edits | 0 | 0.3% / 0 | 0.7% / 0 | 24% / 15% | 0.2% / 0.1% |
| A client's median: half of the clients / 90% / the last | | 30 / 81 / 164 | 24 / 66 / 127 | 7,981 / 14,701 / 20,226 | 156 / 408 / 1,012 |
| CPU for an operation, servers and clients | 0.74 | 3.19 | 3.23 | 3.77 | 3.18 |
| Servers computing (user mode), for an operation | | 1.20 | 1.26 | 2.04 | 1.16 |
| Servers in the kernel: sockets, files and wake-ups | | 1.37 | 1.33 | 1.38 | 1.46 |
| Servers waiting for a core | 0 | 10.63 | 9.89 | 45.24 | 14.85 |
| Threads waiting for the disk, on average | | 0 | 0 | 1,138 | 1,002 |
| A server's share of a core: half of the servers / 90% / the busiest | | 2.0 / 3.6 / 7.0% | 2.1 / 3.7 / 6.3% | 2.8 / 3.8 / 5.4% | 2.2 / 3.3 / 5.0% |
| Of the slowest 1% of reads, those of the three busiest files (18% of all) | | 98% | 100% | 77% | 56% |
| Of the slowest 1% of edits, those within three seconds | | 100% | 87% | 100% | 64% |

The times of threads come from `/proc`, and cover all requests, not only the fastest 90%. They do not separate sending from the kernel's other work.

## What it shows

- **The servers mostly wait for the shared machine.** On tmpfs they wait for a core four times as long as they run. On the disk, about a thousand threads wait for it at any time. No server uses over 7% of a core,
  so these latencies say little about 600 machines. [Forty machines](tail-on-forty-machines.md) are the better guide.
- **The slowest reads have more work queued, not a slower server or a fault.** On tmpfs nearly all belong to the three busiest files, each of which has one client. Their size hardly matters, and two failed racks change little.
- **The slowest edits come in bursts,** and have already waited about 60 ms in the load generator on tmpfs. That too points at the shared cores.
- **The CPU for an operation is four times the floor,** and over half of it is the kernel's.

## Not known

- Why the reads on tmpfs failed. The script counts errors, and does not keep their kinds.
- How much of the first phase on the disk is the upload's checkpoints. The script should wait for those.
- Whether `60109dce` does better here. It was not run at this load.
