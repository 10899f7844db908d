# Bursts, sequential transfers and sparse files through the interfaces

All timings are from one otherwise idle 32-core virtual machine with 12 servers on one disk, over loopback, in release builds. They are
medians of three alternating runs, with ranges. That disk's speed varied by a factor of two between runs, so only large differences count.
Nothing here was timed at a 2 ms round trip.

## Bursts

`scripts/benchmark-interfaces BINARY burst mount`: every 60 ms, each of 64 threads reads or durably edits 4 KiB of one file. A quarter are
unaligned. Latency counts from the burst's intended start.

Linux holds the inode's lock during `fsync`, and took it exclusively for each write. My explanation is that a thread kept it from its write to its
`fsync`, so that edits hardly shared commits. With `FOPEN_PARALLEL_DIRECT_WRITES` all waiting writers get the lock together.

| ms | Edit p50 | Edit p99 | Read p99 |
|---|---|---|---|
| Exclusive writes, which fall behind the bursts | 942 | 3,154 (878 to 3,593) | 3,089 |
| Parallel writes | 16 | 37 (16 to 59) | 17 (8 to 19) |

The target of 15 ms is missed. A burst still needs two commits in turn, each with a read for its unaligned edits.
[A later fix](bugs/new-sync-writes-and-pages-cut-a-call.md) limits parallel writes to synchronous descriptors.

## Sequential transfers

| Change | Job | Before | After | Kept |
|---|---|---|---|---|
| NBD joins consecutive writes into streams of 8 MiB, coded on other threads | Write 200 MiB, MiB/s | 82 (75 to 89) | 117 (116 to 217) | Yes |
| NBD verifies large reads on other threads | Read 200 MiB, MiB/s | 169 (134 to 230) | 299 (273 to 436) | Yes |
| The mount uploads a rewrite while it is written | Replace 200 MiB, MiB/s | 118 (70 to 144) | 184 (141 to 255) | Yes |
| | Replace 1 GiB, s | 7.4 (6.4 to 11.8) | 6.5 (5.2 to 7.3) | |
| The same for every batch (commit b584c26) | `cp` to a new file of 1 GiB, s | 5.3 (4.9 to 5.4) | 6.0 (4.4 to 6.3) | No |
| The mount sends prefetch requests after a read's freshness round (commit 5247a78) | `cp` of 1 GiB out, s | 3.2 (3.1 to 3.3) | 3.6 (2.3 to 4.1) | No |

Against `put` and `get` of 200 MiB in the same run, the mount replaces at 0.94x and reads at 0.5x to 0.7x, and NBD writes at 0.75x and reads at 0.39x.
Reading 1 GiB, both are at 0.4x or less. Only the mount's writes reach the target of 0.8x.

I had expected a new file to gain from overlapping one batch's commit with the next one's upload. It was already as fast as `put`.
I had also guessed that a read's freshness round waited behind the prefetch. `cp` reads and writes in turn,
so each MiB pays for a round, the copy through the kernel and the write of the output, while `get` overlaps all of them.

## Sparse files

`put` and `cp` ask the local file system for its extents. `get` and a `cp` within the grid walk the hash tree down to subtrees of 64 segments,
which takes one request for 2 GiB of data. For a 60 GiB image with 32 extents of 1 MiB, `put` takes 0.15 s, `cp` 0.19 s and `get` 0.12 s.

The first version of that walk halved the speed of a dense `get` (1.7 s against 0.9 s for 1 GiB). Its reads started only when the stream polled
them, and a buffered stream polls nothing while it has results. Each read is now a task, and `get` is back at its old speed.

| Source of `st_blocks` | Verdict |
|---|---|
| A count in the signed root | A one-round writer does not learn whether it replaces holes |
| A walk of the tree | Five round trips after each change, and more in proportion to the data |
| Each share's count in its head reply: the median of the newest reports | Built first. On a busy file it could belong to an older, shorter version. The test of whole copies then caught `cp` with a mix of versions, presumably because it took the file for sparse and read it in several steps |
| The same, but only a count that over f shares give for exactly this version | Chosen. Otherwise `st_blocks` follows the size |
