# One load generator for every interface

## Problem

`truckee bench` had the open loop, the verification and the mergeable reports, but drove only the library. Mounts and exports were measured by
fio, which verifies nothing under a random mix, and by a separate crate, `interface-bench`, which timed single operations. A run on many machines
could therefore not include mounts or exports. That crate and its version of `scripts/benchmark-interfaces` are in commit a043775.

## Verification without versions

The model judges a read by the version that it reports, and a mount or an export reports none.

| Option | Verdict |
|---|---|
| Accept, for each sector, any write that was not superseded before the read began | Not built. It needs a second model, and accepts a read that mixes two concurrent writes |
| Order overlapping operations with a range lock, and number the writes as they end | Chosen. Each read has one correct result, and the existing model checks it |

The lock's wait counts as latency, so it can only make an interface look slower. It matters with deep queues on skewed offsets. Races between
overlapping operations are left to the promise check.

The mount and the exports are child processes. In the generator's own process, a kill would leave threads waiting in the kernel for a FUSE
server that died with them, and the measured program would not be the one that users run.

## Saved state

A second run used to read every changed file whole to learn its tags, which takes minutes on real sizes and fills the servers' caches before
a cold measurement. A run now saves each file's version and tags. A version's content never changes, so the next run can use them
whenever the version is the same. That is also stricter: adopting tags from the grid could not notice a write that was lost between two runs.
