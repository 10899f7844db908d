# The disk cache

## Problem

A mount downloaded 113% of an asset at every open. The memory cache has 32 MiB and skips reads over 256 KiB.

## What to store

| Option | Verdict |
|---|---|
| Plaintext | Fastest, but leaves the studio's files readable on every disk |
| Sealed segments, checked by their GCM tag | The tag does not bind the version, so an old segment would pass |
| Sealed segments, coded again to check their hash | Hashes N blocks instead of k |
| The k records as they arrived | Chosen. 10% larger, but the existing hashes verify them with no key, so a site cache can use the same store |

## How to find it

| Option | Verdict |
|---|---|
| A file for each MiB, named by its subtree's hash | A scattered read would fetch or store a whole MiB, and so would a 4 KiB edit |
| A key-value store | One entry for each 4 KiB. The usual ones admit one process, and damage makes them fail as a whole |
| Sparse arrays by position, cut into files of 4 MiB | Chosen. There is no index to corrupt or lock. A torn, stale or absent slot fails its hash |

These were argued, not built. Tree nodes are stored in preorder, so the 255 within a MiB are one write, and a partial proof has a position too.
Without stored nodes, the leaves alone would cost 0.8% of each reopening.

After an edit, the path from the new root is unknown. Letting the servers omit unchanged records would fetch the whole changed MiB: 3.5% of a
32 MiB asset. So the reader first fetches the hashes of that range's 32 KiB subtrees, and then those that differ. That is one more round trip, for a few ranges.

## Which reads use it

A lookup costs two thread hand-offs, and a small read's data travels with its freshness round for free. So reads under 64 KiB that need a round
skip the cache. A file that changes every few reads would pay the comparison each time, and store what is soon dead. A score that rises with each new
version and falls with the bytes read turns the cache off for it. A rule of "changed in the last 10 s" would have missed the reopening after a colleague's edit.

Stores never wait. Backpressure would have limited a download to the cache disk's speed.

## Size

Processes share one locked counter, and measure the directory only when it says that the cache is full. The directory remembers its size:
otherwise a `prefetch` without the option would cut a mount's 200 GiB to 10.

## Results

Bytes that a new mount process received for a 32 MiB file, from `mount/disk_cache.rs` of the tests:

| No cache | Cold | Warm | After a 4-byte edit | The same with `--pin` |
|---|---|---|---|---|
| 113.9% | 112.7% | 0.13% | 0.28% | 0.24% |

One test seemed to show a warm cache missing. It was counting the hedged replies of the previous read.

The following are from a development build on a machine with a load average of 60 to 140, so they need repeating on an idle one.

| One mount at 800 operations a second, 5 s | Cache off | Cache on |
|---|---|---|
| Studio mix, CPU in us, six pairs | 807 to 1,020 | 787 to 1,017; within 4% in each pair |
| Its read p50 in ms, three pairs with the cache second | 5.1, 6.0, 7.0 | 6.5, 7.8, 10.5 |
| The same in three quieter pairs, with the cache first | 1.07, 0.94, 1.12 | 1.20, 0.98, 1.14 |
| Only reads, uniform offsets, CPU in us | 754, 644, 620 | 804, 680, 720 |

The mix's median was higher with the cache in all six pairs. The cause is not known. Each file uses the cache until its fourth version, which weighs on so short a run.

A warm `dd` of 400 MiB ran at 410 to 640 MB/s with `--pin` or read leases, far below a local file in the page cache. Copies and zeroing took 34% of the
mount's CPU, hashing 18%, decoding 6% and decryption 6%. Separate arrays for the k records would save one copy.
