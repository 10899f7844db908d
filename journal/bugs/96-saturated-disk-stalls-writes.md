# A saturated disk stalled writes for 10 to 40 s, and sometimes failed them

**Symptom.** Random 8 KiB overwrites on a mount, with all servers up. At 20 I/Os a second for each server, one `pwrite` took 40 s. On a shared disk, two of three long runs failed with `EIO`.

**Causes.** The first guess was that the fill stops crediting a checkpoint's progress above a limit. That was one of five.

| Cause | Fix |
|---|---|
| A write on a mount waits for a whole commit, and one commit had up to 1,700 scattered writes: 85 s of that disk | While servers are busy, batches shrink until a commit takes 500 ms |
| One such proposal took the fill far above 1, and votes and roots then waited too | Only space and memory stop those. The limit on runs, which no resource imposes, holds a class back for at most a second at a time |
| After an oversized checkpoint began, writers waited, then filled the log, and then waited for its end | They get the room that it leaves evenly, from its start |
| Progress was reported after each 64 writes, or 3 s | A batch has as many writes as took 100 ms |
| A server reported that its disk had finished nothing while its checkpoint advanced. Clients gave up after 7 s, and the mount returned `EIO` for a failure after 30 s | A checkpoint's progress counts for the writes that wait for it |

Pacing each `pwrite` by the mount's free buffer was rejected: in an outage, small writes would trickle on for ever instead of failing.

**Result.** With real processes, 50 I/Os a second and the default log, the slowest write of 150 s takes 2.3 s instead of 14.9, in one run each. They made 22,092 and 20,355 writes.
With 20 I/Os a second and a log of only 16 MiB, the slowest write takes 12.8 s. It comes at the start, where full-size batches fill that log
before the mount has seen a slow commit. After 40 s the writer advances in every interval, at about the disk's rate.

**Test.** `saturated_disks_slow_scattered_overwrites_without_a_stall` in the mount's simulation. Its slowest write takes 1.65 s, and 17.1 s without the mount's limit.

**Cost.** That test's burst of 20,495 writes takes 672 s instead of 212. Full-size batches pass the limit on runs, so more of them wait in the log, where edits of its small file merge.
