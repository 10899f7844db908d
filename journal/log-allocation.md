# A log that costs little to create, grow and replay

## Problem

Test grids saturated the disk while they started, and one server needed over 37 s to restart there. After a fill, ten servers wrote
280 MiB/s of zeros beside 3 MiB/s of edits.

We suspected the start's syncs. There were only four in the store. The time went into serial reads: to tell a torn tail from corruption,
replay searched the whole ring in reads of 256 KiB, after two reads for each batch and one for each cold tile.

## Zeros

A synced write into allocated, unwritten space also commits the extent map. `fio` on a loop device counted these requests for one commit.
The kernel counts a flush among the writes too.

| ext4 | Written space: writes / flushes | Unwritten space |
|---|---|---|
| With a journal | 2 / 1 | 3 / 2 |
| Without, also with `lazytime` | 2.98 / 1 | 3 / 1 |

| Option | Verdict |
|---|---|
| Zero the file at its creation and growth | 192 MiB for each server, in two bursts |
| Only allocate it | Two flushes for each commit of the first lap, which lasts weeks on a quiet server |
| Pad a commit with zeros when it reaches new space | No race, but all servers of a lone writer would do so in the same edit |
| Zero a little ahead, in the background | Chosen. A commit that reaches a write in flight waits for it |

The zeros still double the log's bytes once in a server's life, at the log's own rate. A short benchmark on a new grid sees that: edits
of one file wrote 6.9 bytes for each byte instead of 4.8.

## Replay

The search now ends 12 MiB after the last header. An exact bound would need a superblock write every few MiB. It would detect only a silently
zeroed gap of over 12 MiB with batches after it, while the zeroed end of a log is undetectable anyway.

| One server, from `/proc/PID/io` | Before | After |
|---|---|---|
| Restart after a clean stop: read calls, MiB | 297, 64 | 72, 0.5 |
| Restart after a kill that follows 4,000 edits | 444, 64 | 335, 6.3 |

The calls include those for the configuration. In the second row, the reads of headers and tiles now run 64 at a time. We did not time a restart on a saturated disk.
