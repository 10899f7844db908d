# A copy continued from old cached pages into new ones

**Found by** `copies_by_preempted_threads_have_one_fresh_version`, once, after a server change had shifted its schedules. On the old schedules 1 of 600 seeds
has it (545). The copy's first 128 KiB had one version and the rest a later one, and `close` succeeded.

**Method.** Raising the share of stalls from 1% to 4% found nothing in 300 seeds, because their durations are skewed toward a few milliseconds. The new scenario
`StalledCopies` stalls a tenth of all steps for up to 2 s, delays invalidations too, and has copies without `fstat`. It had the bug in 2 of its first 80 seeds without pins.
`truckee-simulate-filesystem --large-files stalled-copies --first SEED --log info` shows each request, and whether the kernel adopted its reply.

| Cause | Fix |
|---|---|
| An `fstat` that moved the pages relied on its reply's new size to drop them, unless another thread had asked within a second. Linux ignores a reply that an older one or a notification has overtaken, and a stalled thread's reply can be older than any timer. The copier then took its first pages from the cache | The mount always invalidates. That discards the reply, so it first raises the size with a store or lowers it with a probe. The timer is gone |
| A second `fstat` could return while the first one's invalidation was still running. By reading; no seed showed it | `forgotten_pages` keeps the inode until an invalidation has finished, and each `getattr` meanwhile sends its own |
| One thread's `fstat` moved the pages under another thread's copy, which had made no `fstat` (2 of about 400 seeds after the fixes above). Only descriptors of other *processes* failed at their `close` | If the caller has opened a descriptor itself, those of its process's other threads fail too. A thread without one is probably using a sibling's, as in a thread pool, so that process stays exempt |

**Rejected.** A page read cannot wait for a running invalidation, because that waits for the page which is being read.

**Cost.** An `fstat` that moves pages takes one more read of a byte if the file has grown, or a probe if it has shrunk.

**Result.** Seed 545 passes, and so do 600 seeds of `StalledCopies` and 150 of `PreemptedCopies`.

**Tests.** `status_calls.rs` in `crates/mount/tests/simulated`, and `copies_by_stalled_threads_have_one_fresh_version`.
