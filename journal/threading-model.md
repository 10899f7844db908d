# The server's threading and log I/O model

A group commit on a blocking thread costs two thread wake-ups, and on a virtual machine a wake-up costs more than an
edit's cryptography. Commit `be7d591` has every model below behind a switch of `truckee server`.

Ten servers and eight NBD exports shared an otherwise idle 32-core AMD EPYC virtual machine and its one disk. Files were
96 MiB, the allocator was mimalloc, and each cell is the median of three 2 s runs of `scripts/benchmark-nbd`. CPU is
microseconds for each operation: servers, exports and fio. The runs are short, so the ranges matter.

| Model | 4 KiB write, depth 1: CPU | p50 | 4 KiB writes, 8 x 16: CPU | Studio mix: CPU (range) | Read p50 |
|---|---|---|---|---|---|
| Shared runtime of 4 threads, commit thread | 9,113 | 2.38 ms | 889 | 1,027 (1,005-1,313) | 8.8 ms |
| One event loop, commit thread | 7,135 | 2.06 ms | 797 | 972 (921-1,108) | 8.7 ms |
| **One event loop that also commits** | 5,631 | 1.75 ms | 694 | 928 (828-1,122) | 10.0 ms |
| Commit thread, `O_DIRECT` | 6,901 | 2.15 ms | 777 | 839 (827-1,070) | 6.8 ms |
| Commits on the event loop, `O_DIRECT` | 5,490 | 1.89 ms | 753 | 852 (831-930) | 7.9 ms |
| io_uring, `O_DIRECT` and `RWF_DSYNC` | 5,083 | 1.97 ms | 683 | 875 (820-999) | 8.1 ms |

- **The shared runtime lost** in every job. It remains as `--threads`, for a server that saturates one core.
- **Committing on the event loop** saves 21% at depth 1 and 13% under write load. Its gain on the mix is within the
  noise, and reads there wait 15% longer. It is the default.
- **io_uring looked best until we counted the whole machine.** Kernel threads do part of its work, and no process is
  charged for that. Whole-machine CPU was 5,713 us at depth 1 and 760 us under load, against 5,562 and 727 for the event
  loop. It also needs unsafe code, so it was removed.
- **`O_DIRECT`** may save a tenth on the mix, but the ranges overlap. It turns the end mark into a device write, so these
  variants delayed the mark by up to two seconds. In that time a killed process could not tell rot in its last batch from
  a torn tail. We kept the detection and removed the variant.

A slow disk must not stall reads. So the event loop commits only batches of up to 256 KiB, and only while the smoothed sync
time is under `--inline-sync-limit` (1 ms). The table's runs had a limit of 1 s; the default was not tuned. A disk that
stalls without warning blocks the loop for that one sync, and readers hedge to other shares.
