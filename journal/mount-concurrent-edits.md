# Concurrent durable edits on a mount

## The problem

Threads that `pwrite` and `fdatasync` one file share almost no commits, so the mount is far behind the library and NBD. Nothing here has closed that gap.

`truckee bench` ran for 2.5 s against ten servers on tmpfs, on an idle machine with 32 cores. Cells are operations a second in three alternating runs.

| Job | Interface | 6236483 | With the trials |
|---|---|---|---|
| Studio mix 8 x 16 | Library | 21,563; 32,287; 26,386 | 37,528; 32,998; 33,069 |
| | NBD | 25,053; 27,626; 22,875 | 19,294; 22,805; 27,485 |
| | Mount | 14,806; 15,351; 12,112 | 16,239; 11,315; 12,893 |
| | Mount, `O_DSYNC` | | 16,861; 10,737; 15,574 |
| 4 KiB writes, one file, depth 16 | NBD | 6,415; 7,121; 6,302 | 5,341; 5,821; 6,559 |
| | Mount | 958; 1,056; 851 | 928; 974; 934 |
| | Mount, `O_DSYNC` | | 3,774; 4,909; 4,646 |
| 1 MiB writes, one file, depth 8 | NBD | 140; 220; 192 | 128; 197; 200 |
| | Mount | 121; 145; 117 | 134; 143; 137 |
| | Mount, `O_DSYNC` | | 118; 218; 217 |

## The floor

`fuse_fsync` holds the inode's lock until the reply, and every write needs that lock. A thread that has just released it takes it again before a waiter wakes. The mount
cannot tell that a queued `fsync` was called before that write, so each one commits a single write.

A FUSE file system that keeps its data in memory, and sleeps in an `fsync` only after a write, gives 16 threads of `fio` these rates. Each is one run of 4 s on a loaded machine:

| Delay | Exclusive writes | `FOPEN_PARALLEL_DIRECT_WRITES` |
|---|---|---|
| 33 ms | 35 | 36 |
| 4 ms | 104 | 252 |

The mount of 6236483 made 36 with commits of 33 ms, so it is at that floor. One file gets one edit for each commit's duration. 600 MiB/s would need a 1 MiB commit in 1.7 ms, and it takes 7.

## Options

| Option | Result |
|---|---|
| Parallel writes for all descriptors | 2.7 to 2.9 times the rate in an earlier trial. Rejected: see below |
| One worker thread | At depth 1, 635 to 666 us of CPU for an operation instead of 842 to 925. The mix falls to 4,225 to 4,750 |
| 4 or 16 worker threads instead of 8 | The mix makes 10,117 to 11,571, and 11,199 to 12,188 |
| Code a lone 1 MiB edit as eight tasks, and join their records (commit 48f0e8c5) | It is in the table above: within the earlier range, with 8.2 to 8.8 ms of CPU instead of 7.2 to 8.7. Reverted |

With a shared lock, a synchronous write cannot wait for the end of another thread's call, because only the exclusive lock shows it. A call that has returned and one that has stalled
look alike. Committing the first keeps the order of writes, and committing the second tears it. Overlapping large calls would also mix, which they do not on ext4.

I had expected `O_DSYNC` to lift the mix to the library's rate. It halves the edits' median and doubles the reads', so the lock is not the mix's only limit.
An operation costs 516 to 735 us of CPU with the generator, against the library's 182 to 209. The profile is flat: 29% is in the kernel, 5% each in copies and BLAKE3,
4% in AES-GCM, and 3% in the inode's lock. The second limit was not found.

## The profile of 1 MiB writes

One file of 128 MiB, uniform offsets, depth 8, ten servers on tmpfs. Each figure is one run of 3 s of the development build, on a loaded machine.
The library made 158 MiB/s, the mount 165, NBD 211 and the mount with `O_DSYNC` 248.

| CPU for 1 MiB with `O_DSYNC` | ms | Largest parts |
|---|---|---|
| The mount and the generator | 9.2 | BLAKE3 16%, AES-GCM 11%, erasure coding 6%, `memmove` 5%, new pages 4%, `memset` 4% |
| Each server | 1.5 | Two thirds are on its event loop. BLAKE3 10%, `memmove` 10%, AES-GCM 4% |

Nothing is saturated: the client uses 2.2 cores, and an event loop a quarter of one. A file's coding, sending, verification and log write run in turn.
With `fdatasync`, one server's CPU alone takes most of the 1.7 ms, so 600 MiB/s needs shared commits. With `O_DSYNC` it would take 5.5 client cores.

Two changes follow from the code, and neither has been tried. Whole segments do not depend on their parent, so they can be coded during the previous proposal.
And the library merges only 4 MiB into a version, all of which travels inline and is written twice, whereas a larger batch is staged.
