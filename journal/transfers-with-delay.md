# Transfers and bursts across a network

[The first attempt](mount-transfers.md) timed only loopback and few programs. This one added a delaying proxy, since the kernel had no netem, and more programs.
That found five limits which no earlier job had shown. [Another entry](earlier-figures.md#transfers) has the final runs and the floors.

Unless marked *busy*, figures are single runs on an idle 32-core virtual machine, with 512 MiB (256 at 2 ms before). "After" includes other changes to the
servers and the transport, except in the first row. The final rates precede the 32-fold growth, and their NBD uploads began directly after the export had started.

| Change | Job | Before | After |
|---|---|---|---|
| NBD uses the mount's prefetcher, its bulk connections leave its one thread, and a dense file needs no walk | `nbdcopy` out, MiB/s, at 0 and 2 ms | 456, 418 | 976, 785 |
| | `qemu-img` out | 496, 472 | 1,219, 809 |
| Page reads of a fixed version skip the freshness round | `sendfile` at 10 ms, MiB/s, busy | 18 | 272 |
| A descriptor keeps its last walk of the leaves | Sparse `cp` within a mount at 2 ms, s, busy | 3.3 | 1.1 |
| | Sparse `qemu-img` out, s, busy | 11.3 | 3.0 |
| An upload does not yield for 3 s to its own lookup | `put`, MiB/s | 225 to 241 | 303 to 323 |
| The mount uploads its next full batch during a commit (same binary) | `dd` in place, MiB/s | 283 | 368 |
| The prefetch from a file's start grows 32-fold instead of 4-fold | Five OpenEXR frames, round trips | 22 | 16 |
| Edits of 2 MiB and more are coded on several threads | `qemu-img` in, MiB/s | 115, 144 | 132: no gain shown |
| A streaming NBD connection gathers writes for 4 ms | `nbdcopy` in, MiB/s | 188 to 223 | 210, 239: not separated from the scheduler's change |

## What the profiles showed

**NBD.** A third of the export's samples were on its one thread, with TLS among them: a connection ran wherever it was first used. `nbdcopy`'s 256 KiB
reads were also just small enough for the segment cache, which copied them for nothing.

**Uploads.** Every server synced once for each 384 KiB, and idled in between. I first blamed the client's window, and then the disk. The cause was the
scheduler: `put` reads its directory, and one small read made the next 3 s contended. Every short benchmark had measured only that mode. A request of another
credential still gets the full 3 s. The store has a similar rule of 1 s, which remains.

**Page reads.** An inode with only readers keeps its version whatever a round finds. So the round changed no answer, and cost a round trip for each 128 KiB.

**Bursts.** A trace on a busy machine gave about 4 ms for reading partial segments and coding, 3 ms for the proposal, up to 4 ms for a second commit, and 4 to 7 ms for
Linux to pass on 32 `fsync` calls in turn. Adjacent partial segments are now one read. Edit p50 went from 9.0-11.6 to 8.1-9.4 ms, and p99 shows no clear change: 14 to 28 before, 12 to 31 after.
The slowest burst of a run decides it, and was not traced.

## A convoy that we cannot break

At 10 ms, bursts that once fell behind never caught up. With 32 threads in a closed loop, on a busy machine:

| Edits a second | `fdatasync` | `O_DSYNC` |
|---|---|---|
| The mount at 10 ms | 162 | 894 |
| A FUSE file system in memory whose commit sleeps 10 ms | 126 | |

My explanation: a thread that returns from `fsync` takes the inode's lock for its next write before the next waiter has woken, so each queued `fsync` finds one new write.
It need not cover that write, but the mount cannot tell when it was called. Covering only a descriptor's own writes would break programs that sync from another thread.

## Tried and not kept

| Design | Result |
|---|---|
| A separate runtime for the mount's small requests, with 1, 2 or 4 threads | Burst p50 11.3, 9.3 and 9.1 ms, against 9.0 and 11.2. Beside a `cat`, 11.8 and 12.4 against 11.0 and 11.1. `cp` was unchanged |
| 1 or 2 FUSE threads instead of 4 | Within the noise |
| An upload window of 8 or 12 MiB a share instead of 4 | `put` 1.58 and 1.65 s, against 1.61 and 1.70. The mount 1.28 against 1.39, for three times the memory |
| One job for direct writes instead of two | 1.66 s |
| Coding a large edit in pieces of 256 KiB | Such runs are below the store's threshold for direct writes, so they are written twice |
| Restarting a run after each change, with no backoff | An export of a file that another client keeps editing fetched 8.6 times its bytes |
| Skipping the round for a read that continues a maximal one | Not built. The mount cannot tell it from a new call, which must not be stale |

## Counts

With 24 servers, those that held only the root got 10, 10, 0, 0, 10 and 1 more requests in 18 s of 3,076 calls than in 18 idle seconds.
One of 22 warm runs of `ls -l` counted 341 round trips, while the machine was so busy that such runs took 8 to 12 s instead of 3. The others counted 17 to 34.
The 3,000 holders were library clients in four processes. Three writes took 86, 81 and 80 ms, so at that number the recall is bound by processing and not by its round trip.
