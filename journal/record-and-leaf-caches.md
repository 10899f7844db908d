# Two read regressions, and a proof's 24 KiB

## Problem

Against `38dc9cb`, a lone 4 KiB read cost 0.90 ms of CPU in place of 0.74, and sequential reads fell from 2,500 to 1,600 MiB/s
([measured-floor.md](measured-floor.md)). We suspected the read window of flow control. The servers' `read_bytes` showed the cause at once:

| After an upload, KiB from the device for each operation | `38dc9cb` | Direct I/O | Now |
|---|---|---|---|
| Lone 4 KiB read | 0 | 29 | 0 |
| 1 MiB read, first and second run | 0; 0 | 1,131; 936 | 0 |

The old build read from the page cache. The new one cached neither uploads nor reads over 256 KiB. With its files evicted from the page cache,
the old build's servers took 792 us for a lone read, beside 597 us for the new one with a warm cache (busy machine, same moment).

Of the 29 KiB, 24 were one share's whole group. A proof needs the group's 16 leaf hashes, and each is stored beside its record.

## Transfers

Uploads and long reads now use the room that short reads leave in the record cache, and are evicted first, in order of arrival.
A studio server's short reads fill that cache, so it keeps no transfer.

| Option | Result |
|---|---|
| Copy each uploaded group into the cache | Server CPU for a MiB rose from 14.3 to 16.7 ms |
| Keep slices of the write buffer | Kept. A removed slice stays charged until all older ones are gone, so the accounting covers what slices pin |
| Up to an eighth of the budget | With 125 GB of memory the cache grew for the whole benchmark: 1,100 page faults for each MiB, and 14 to 28 ms in place of 11 |
| At most 1 GiB | Kept. Once the tier is full, faults fall from 1,229 to between 16 and 133 for each MiB, and server CPU from 24 to 16 ms (busy machine) |
| Patch an uploaded group when an edit is checkpointed | All ten servers copied 24 KiB, and only three are read. One without a hit is now evicted |

So the first gigabyte that a server receives after its start costs about half as much CPU again, as it would with the page cache.

## Leaf hashes

Format 2 has no room for a group's inner hashes: a slot has 4 spare bytes. Dividing the proof among the three shares reads the same slots.
So the store caches each group's leaves, which take 2.7% of its bytes. Uploads, proofs and checkpoints supply them. An entry counts only if it
hashes to the group's hash, so it needs no invalidation. Proofs for edits, and edits without siblings, then read no record at all.

Ten real servers on a loop device, the studio mix with uniform offsets, and `max_cache_size` at 1/11 of each server's data. One run of 40 s each:

| Leaves | Device reads for each operation | KiB |
|---|---|---|
| Known from the upload | 2.37 | 36 |
| After a restart and one sequential pass | 2.89 | 56 |

**This gain depends on the ratio.** 16 GB of memory hold the leaves of at most 180 GB of records. Over 9 TB they help the busy groups only,
and a uniform read still takes its whole group.

## Cold reads at 9 TB and 16 GB, on a real grid

`max_cache_size` had no effect below 192 MiB, and now has. Each of ten servers held 288 MiB with 327 KiB of caches, which is the 900 to 1 of
9 TB to five eighths of 16 GB. They were restarted, read once, and warmed for 15 s. The device's requests were then counted during 20 s of
uniform reads of the studio's sizes, and divided by three shares for each read, so hedges count against the figure.

| Files | Device reads for a share's read | KiB |
|---|---|---|
| Two, each with one reader | 1.11 | 22 |
| One, two runs | 1.29; 1.26 | 25; 23 |

One file is the worst case, and misses the target of 1.2: a single server sends every proof for all of its data. By calculation 41% of its tiles
fit, so it takes 1.59 reads and the other two shares 1, for a mean of 1.20. Hedges and ranges that span two extents would add the rest.
Tiles that held only their 64 hashes would give 1.10. With many files, a server proves for about a tenth of them at a time.

## Verification

`check --verify` reached the disks only because long reads were not cached. Its requests now tell the server to skip its caches.
