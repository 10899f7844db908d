# The production disk layer

## Problem

Release 0.1.0 read cold data and synced its log on the event loop. Its checkpoints dirtied pages that a sync then sent to the device
all at once. Format 2 writes 1,536-byte slots, which the page cache would turn into a read and a write of one or two pages.

## Designs

Both were behind `--io-engine`, each with any `--direct-io` setting.

- **io_uring.** A task on the event loop submits what the other tasks have queued. A commit is one `RWF_DSYNC` write.
- **Threads.** The loop tries `RWF_NOWAIT`, and everything else takes a thread.

The runs below had ten servers on one virtual disk (ext4 without a journal) of an idle 32-core AMD EPYC machine, and eight files of
256 MiB, which is twelve times each server's record cache. Offsets were uniform, and the page cache was emptied every second. Each cell lists three runs.

| Engine, direct I/O (3 s runs) | Mix, operations a second | Machine CPU for each, us | 4 KiB writes a second | Lone edit p50, ms |
|---|---|---|---|---|
| io_uring, `all` | 4,585; 4,892; 4,658 | 1,991; 2,045; 2,015 | 2,812; 3,209; 3,260 | 2.17; 2.40; 2.37 |
| io_uring, `writes` | 4,324; 4,820; 4,964 | 2,501; 2,148; 2,090 | 3,058; 3,044; 3,049 | 2.34; 2.62; 2.85 |
| io_uring, `log` | 3,298; 4,333; 4,301 | 3,928; 2,767; 2,598 | 3,070; 2,625; 2,847 | 2.40; 3.78; 2.11 |
| Threads, `all` | 4,199; 4,250; 3,401 | 2,402; 2,403; 3,028 | 2,694; 3,283; 3,615 | 2.53; 3.01; 2.30 |
| Threads, `writes` | 2,663; 4,544; 5,119 | 4,206; 2,475; 2,186 | 2,866; 3,475; 3,381 | 2.56; 2.94; 2.27 |
| Threads, `off` | 2,963; 4,463; 4,567 | 3,707; 2,734; 2,494 | 1,847; 3,054; 3,117 | 3.36; 4.67; 5.31 |

The device bounds throughput, so the engines' ranges overlap. io_uring is the default because its runs took 12% less CPU as the host
counts it (275-282 s against 300-319 s), with kernel threads included. The lone edits ran during the checkpoint that follows a restart.

`writes` was the first default although `all` takes a little less CPU on cold data: with `all`, a server caches only 64 MiB of records however much memory it has.
That reason was not measured. It was also the wrong choice. Under the saturated mix, a server stopped with `EIO` from a sync in five
of eight runs. The kernel's log showed that it could not invalidate a cached page of the metadata file after a direct
write, which Linux reports as a writeback error. Neither the simulated disk nor the runs at the studio's load had shown it.

We blamed the buffered reads, removed `writes` and made `all` the default. A server still stopped in two of three runs. So
something else dirties a page. The unconfirmed suspects are `ftruncate` to a length inside a page, by which a file under 32 MiB
grows, and hole punching. The default is now `log`, which uses no direct I/O on the data files. The byte and I/O counts that were
measured with direct writes do not hold for it. No server stopped in three runs with it, but the mix after a burst of 4 KiB writes
fell to 1,580-3,939 operations a second, with stalls of 2.9 to 5.9 s.

## The cause, and the final choice

The first suspect was right. A file that ends inside a page has that page zeroed in the cache by the next `ftruncate`. A direct write
in flight then cannot invalidate it, which gives `EIO`, and the page's write-back can replace the written sectors. Hole punching was innocent.
Files now grow by whole pages. Buffered writes had left other lengths, so opening a data file rounds its length up and syncs it.

With that fixed, `scripts/benchmark-disk` ran three times for each setting, alternately, on an idle machine of the same type (8 s jobs, cold).

| Engine, data files | Saturated mix a second | Its CPU, us | Its slowest request, ms | Device reads | CPU at the studio's load, us |
|---|---|---|---|---|---|
| io_uring, direct | 9,222; 8,964; 7,412 | 943; 921; 1,048 | 171; 197; 247 | 2.7 | 2,150; 1,846; 2,137 |
| io_uring, buffered | 6,181; 6,458; 6,005 | 1,386; 1,333; 1,489 | 720; 883; 942 | 5.1-5.5 | 2,153; 2,176; 2,203 |
| Threads, direct | 8,679; 7,630; 8,169 | 1,331; 1,358; 1,378 | 198; 678; 198 | 2.7 | 2,409; 2,351; 2,439 |

The first row wins every column, so both options are gone. Buffered I/O would win on data that fits in memory, which a studio's does not.
We considered deleting the threaded path too. It stays, because the ring needs it for growth and for short transfers, and because a
server in a default container would otherwise not start. A failed ring used to leave a server up that completed nothing; it now exits.

## Against release 0.1.0

Runs of 6 s, in this order and without pauses, so a job also pays for the checkpoint of the one before.

| Job | 0.1.0 | Format 2 | Slowest request, ms: 0.1.0 | Format 2 |
|---|---|---|---|---|
| Lone edit p50, ms | 1.86; 1.73; 1.79 | 1.82; 1.50; 1.68 | 29; 13; 5 | 67; 6; 9 |
| 4 KiB writes a second | 3,207; 3,037; 292 | 3,509; 3,376; 2,729 | 114; 159; 1,670 | 114; 105; 170 |
| Cold mix | 2,463; 2,402; 3,208 | 2,726; 3,940; 1,029 | 249; 266; 240 | 1,811; 1,302; 1,923 |
| Warm mix | 9,138; 10,482; 9,377 | 9,944; 10,323; 3,292 | 241; 255; 272 | 502; 165; 2,632 |
| Sequential MiB/s | 181; 225; 209 | 321; 362; 292 | 380; 587; 445 | 359; 219; 189 |

**Every edit still read on all ten servers.** A busy writer's next proposal carried the root, but not its siblings. The writer now queues the
root's own message first. By itself that took the device reads of a cold 4 KiB edit from 8.6 to 2.1, and costs a message without a reply for each share.
No timing on this page includes it: the first attempt ran after the root was marked as sent, and did nothing.

**Writes stall when the mix follows a burst of 4 KiB writes.** The likely cause is that the burst leaves about 170,000 scattered writes for the one disk,
which takes 38,000 a second, while the mix fills the other half of the log in 3 s. The commit "Delay writers by how far they are ahead of the checkpoint"
started the delay earlier and tied it to the checkpoint's progress. It did not end the stalls, and was reverted. Both columns have the 80 MiB overlay.

| Operations a second (slowest request, ms) | Delay by fill (kept) | Delay by progress |
|---|---|---|
| 4 KiB writes | 4,731 (160); 5,074 (91); 4,582 (73) | 5,142 (85); 3,106 (87); 4,571 (72) |
| Then the mix | 3,545 (1,983); 4,226 (965); 4,388 (858) | 3,253 (2,618); 2,632 (1,635); 4,522 (347) |
| The mix again | 7,130 (205); 6,970 (200); 6,779 (284) | 4,073 (495); 5,679 (217); 6,312 (182) |
| Lone edits | 760 (8); 850 (6); 775 (8) | 342 (63); 741 (13); 857 (7) |
| Each server capped at 1,500 reads and 1,500 writes a second: studio load | 1,233 (20); 1,279 (83); 1,265 (81) | 1,260 (12); 1,269 (50); 1,256 (80) |
| The same cap, saturated | 3,429 (197); 3,465 (215); 3,426 (228) | 1,460 (3,066); 2,782 (189); 2,835 (154) |

The next thing to try is a limit on a checkpoint's number of writes, which would cost bytes for tiles.

## Device counts with checkpoints

One 15 s run of `scripts/benchmark-disk` for each binary, with the siblings fix, eight files of 128 MiB, and journaled ext4 on a loop device of its own.

| Job: reads / writes / flushes for each operation; bytes for each byte | 0.1.0 | Format 2 |
|---|---|---|
| 4 KiB writes | 16.9 / 10.0 / 0.53; 20.6 | 1.3 / 9.7 / 0.19; 7.9 |
| Mix at the studio's load | 8.7 / 3.9 / 0.22; 9.8 | 2.7 / 2.4 / 0.25; 7.6 |
| Sequential 1 MiB writes | 0.9 / 30.3 / 6.6; 8.1 | 0.5 / 19.3 / 5.5; 3.8 |

These counts are low for both binaries: the data was only six times the record cache, and the machine was overloaded, so commits were batched.
On a less loaded machine, format 2's mix made 5.5 writes and 1.14 flushes, and wrote 7.8 bytes for each byte.

## Other findings

- **A ring can outlive its process.** A killed server's direct write could reach the log after its successor had started. A request keeps
  its descriptor open, so each written descriptor holds a shared `flock`, and a new process waits for it. This race was reasoned, not observed.
- **ext4 completes a direct write past the end of a file under the exclusive inode lock.** So data files grow by holes of 32 MiB.
- **`truckee bench run` first reads every file.** The script counted that pass until it used `--start-at`. The CPU column above includes it, in every row.
