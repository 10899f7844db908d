# Checkpoints that neither stall writers nor wake the server for each write

All timings here are from a busy 32-core machine, so only large differences count.

## Stalls

A checkpoint frees its part of the log at its end. On a disk limited to 1,500 writes a second, a burst of 4 KiB edits made a checkpoint of
ten seconds, and larger edits then filled the log and waited for all of it.

Freeing the log in steps would need a checkpoint for each step. Instead the fill counts the written part as free, and writers may lead by
half of the log. They then advance one write at a time, and the real use cannot exceed the whole. The runs had six servers, 128 writes in
flight, and the limit emulated in `pwrite`, so without io_uring.

| Slowest write, s | 4 KiB burst | Studio sizes after it | 24,000 more |
|---|---|---|---|
| Before | 0.08 | 8.48 | 0.77 |
| Fill by progress, at most 32,768 runs | 0.12 | 1.09 | 0.17 |
| At most one run for each 11 KiB of log | 0.15 | 0.17 | 0.68 |
| With batches and flow control | 0.25 | 0.43 | 0.83 |
| Unpaced from 0.7, at a load average of 150 | 0.60 | 0.47 | 0.93 |

A fixed run limit was not enough. Each write of a 4 KiB edit frees 2.5 KiB, so an edit of 15 KiB had to wait for six.

The target of 250 ms is not met reliably. Planning and publishing make no progress, and took up to 150 and 330 ms on the overloaded machine.
That trace also showed the fill resting at exactly 0.8: the checkpoint paused below the value at which flow control delayed writers.

Each of those phases now counts as 2.5% of the progress, so that a writer waits for one of them and not for their sum. In a later trace, the
slowest 4 KiB write took 64 ms although single servers made no progress for up to 164 ms. The change was not measured by itself.

Holding back half of the log halves a checkpoint, so the log must be longer. A longer default would slow every first start and waste small
quotas, so it grows while the server runs, once it has proved short. With 192 MiB, 4 KiB edits write 14.2 bytes for each byte, against 16.5
with 64 MiB. They wrote 13.6 without a run limit: that is its price.

## Batches

Each write had a timer, a kernel worker and a wake-up of the event loop. Submitting several on the event loop's ring would still wake it
for each completion. A pool thread now has its own ring with `DEFER_TASKRUN`, which wakes it once for each step of 4 to 32 writes.
At 1,250 operations a second on ten servers, context switches for each operation fell from 8.7 to 6.4. Server CPU was 1,362 and
1,222 us, in runs that were not simultaneous.

## Memory

200,000 scattered edits of sparse files took a server past its stated bound. Threads' heaps were the suspected cause, but most of it was uncounted.

| Change | Peak, MiB |
|---|---|
| Tiles hold only their present children, and the new tile is charged | 583 |
| Also: sparse tiles keep one inner hash, the encoded block is charged, and a tile's unchanged children get no entry in the table of reference changes | 397 |
| Caches that follow the machine's memory, and a longer purge delay | 701 |
| Groups that were only written are not cached | 399 |

On virtual machines, 16% of a server's CPU was in page faults while its caches grew. The overlay caused some in the steady state too,
because mimalloc returned it to the kernel after each checkpoint. A delay of a minute cut a server's faults from about 1,150 to 300 a second, with no higher peak.

With 512,000 scattered edits of four sparse files, one of which was trimmed after each 20,480, the peak was 360 MiB, reached within the first 82,000.

## Reservations on a shared file system

Ten servers on a 6 GB file system that was a quarter full refused 10% of the studio's edits for lack of space. Each reserves 45 KiB an edit, and compared
the free space only with its own reservations. Ending the pacing when space is short left 5%. A checkpoint at a sixteenth of the free space left none.
