# Storage format 2

## Problem

A studio server holds 9 TB behind 16 GB of memory, on a disk with 3,000 I/Os a second, and serves 250 edits and 300 reads a second.
Format 1 read a leaf tile and then the records, wrote both again for an edit, made four syncs for each share's checkpoint, used three
inodes a share, and lost its pins at a restart.

## Roofline

| Operation on one share | Least I/Os | Least bytes on ten servers, for each byte |
|---|---|---|
| Cold read | 1 read, if proof and records are adjacent and the address is cached | |
| 4 KiB edit that keeps the file contiguous | The log and 1 write | 10.0: 2,560 bytes of log and 1,536 in place |
| Edit of the studio's sizes | The same | 7.7: every record twice, and the signed records |
| Large write | 1 write and the log | 3.75 |

## Where the lowest hashes go

These options were compared by calculation.

| Layout | Cold read | 4 KiB edit | Index to cache, of the records |
|---|---|---|---|
| Leaf tiles apart (format 1) | 2 I/Os | 1 read, 2 writes | 1/1,400 |
| A leaf tile in the middle of 64 records | 1 I/O, 26 KiB | 1 read, 2 writes | 1/1,200 |
| Each leaf hash beside its record, groups of 64 | 1 I/O, 96 KiB | 1 read, 1 write | 1/1,200 |
| The same, groups of 16 (chosen) | 1 I/O, 24 KiB | 1 read, 1 write | 1/300 |

A 1,504-byte record and its hash are exactly three sectors, so the hash is free and an edit needs no read-modify-write. The remaining read
gives the four sibling hashes within the group. The writer has them already, so it sends them with the root, and the server checks them by
folding up to the signed root. The log entry records the resulting group hash. That also solved a problem that the first sketch had missed: after
an interrupted checkpoint, a group mixes two versions, so replay must not read it.

The index for all 9 TB would take 30 GB. The files that artists have open, about 1.1 TB a server, take 3.7 GB. Beyond the cache a read takes two I/Os.

## Results

`count_io` with 12 shares of 1 GiB files, 80% full, uniform offsets, one sync an edit. Format 2 was first aged by one whole pass of edits, and
counts each request in sectors, as direct I/O does. Format 1 ran the same program with the page model of `copy-on-write-store.md`; it does not age.
That model omits the reads before partial page writes and the file system's metadata, so it favours format 1.

| For each operation | Format 1 | Format 2 | Target |
|---|---|---|---|
| Reads for a read of 4 KiB / studio sizes / 256 KiB | 2.00 / 2.13 / 3.04 | 0.99 / 0.99 / 1.00 | 1.2 |
| KiB read for them | 9 / 23 / 106 | 24 / 36 / 117 | |
| 4 KiB edit: reads + writes besides the log | 2.11 + 2.11 | 0 + 1.03; 0.99 + 1.02 without siblings | 1.5 |
| Bytes for each byte: 4 KiB | 41.6 | 13.6 | 14 |
| Studio sizes | 11.5 | 8.4 | 6, **missed** |
| Sequential 1 MiB | 7.55 | 3.77 | 4.2 |
| Syncs for a checkpoint | 4 a share | 3 | 3 |
| A 4 KiB file on a local grid of ten servers | 360 KiB | 35 KiB | 48 KiB |
| A deleted one | 80 KiB | 23 KiB, or 37 KiB with the freed headers that await reuse | 4 KiB, **missed** |

The overlay was raised from 56 to 80 MiB, which by itself took the first two byte counts from 14.5 and 8.5. That gain comes from edits sharing
tiles, and disappears when far more data is being edited: by calculation a 4 KiB edit then costs 17 to 24.

**The mix cannot reach 6 with contiguous files.** Writing a group only once moves it. `direct_write_bytes` sets the trade (56 MiB overlay):

| Shortest direct write | Bytes for each byte | Writes and syncs an edit | Reads for studio sizes / 256 KiB |
|---|---|---|---|
| 128 KiB (chosen) | 8.5 | 1.12, 1.01 | 0.99 / 1.00 |
| 48 KiB | 7.4 | 1.21, 1.06 | 1.08 / 1.69 |
| 24 KiB | 6.9 | 1.35, 1.14 | 1.19 / 2.48 |

I/Os are the scarce resource, and the studio's edits are 8 MB a second on a server, so contiguity wins.

**A deleted file** keeps its header of 1,690 bytes: mostly the server's 893-byte control record with the signed placement, and its last roots. The store
treats that as opaque. Reaching 410 bytes a server needs a tombstone without the placement, which is a change to the protocol.

**CPU rose.** `measure_store` on a memory file system, alternating runs on a loaded machine, medians: a read of one segment 6 to 20 us, of 64
segments 37-50 to 71-103 us, and an edit of one 14 to 29 us. Those calls miss the record cache and so copy a 24 KiB group, and every read hashes 15
nodes a group. Format 1 used the whole page cache, so warm data between 64 MiB and the server's memory now needs a larger record cache.

## Other decisions

**One persistent tree for everything.** Format 1 found unchanged subtrees by position in a single base, which made pins stop checkpoints and
stagings need layers. A link now holds the cached tile itself, and a checkpoint changes a dirty node to its location for all who share it. A pin,
a staging and an accepted payload are each a link, and every edit is a graft. Logging stagings like other mutations made them survive restarts
with no extra code. The cost of a pin is a 24 KiB copy for the first edit of each group, and that group is no longer adjacent to its neighbours.
The same holds for a sparse file that is filled at random. Nothing defragments them.

**One cut for all shares.** Per-share positions, as in format 1, would let replay claim an extent that a later checkpoint had given to another share.
A global cut can deadlock on a full ring, since it may include entries that cannot be written. Such a checkpoint overwrites nothing and
replaces those entries itself.

**The pool is saved whole.** A B-tree of free space needs free space for its own pages. Allocating only from a bounded pool that is recorded last
removes the recursion, and replay claims direct writes without a read.

**A failed direct write goes to the log.** Otherwise a full file system would block the entries that free space.

## What testing found

The model test passed 1,500 seeds, now with pins across crashes and an exact leak check. That check found the one real fault: each checkpoint leaked
the previous checkpoint block. Scrubbing skipped the rest of a chunk after one damaged group.

Ten deliberate faults were put into the store. Six were caught at once: no sync of records, of metadata or of direct writes, no claim at replay, no
cache patch, and no late pins in the checkpoint. Four survived, all about overwriting: on a full ring, under a second user of the group, before an
unpin is durable, and slots copied from a group that is moving. `overwrites.rs` now catches each.

Creating 200,000 shares peaked at 1.2 GB. A checkpoint with 7,000 new shares rewrites nearly the whole index, and the overlay did not count that. With
a charge for each share's index page, and glibc limited to one arena, the peak was 275 MiB. The two changes were not measured apart.
