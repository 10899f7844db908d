# Retained versions in the store

## Problem

The store kept an old version only under a pin. A pin ends with a timeout, a quota or a full disk, and is logged apart from the root that replaces
its tree. A checkpoint overwrites unshared slots in place, so a version that is not referenced at that moment is gone. Scrubbing and the stored
byte count covered only the applied tree, and leak collection gave up at 2^20 shared nodes.

## One entry applies a root and retains its parent

Trees were already reference-counted, so a retained version is one more tree in a share's state. `State::apply_root` is the only place that
replaces the applied tree, for a commit, a deletion and a catch-up alike, and it adopts the root's list first.

A root has only the list's digest. The options for a share that missed the proposal:

| Option | Verdict |
|---|---|
| Add the list to the three entries that apply a root | Three more entry variants, since old logs must replay, and a parameter on every call |
| A separate entry offers the list, and a root finds its list by digest | Chosen. A crash between the two leaves an unused list and nothing else |

A deleting root used to apply whatever the share had. With an unknown list it is now only recorded.

The list and the roots are at the end of the share's header, so a share without versions has the old bytes. A block of their own would spare a
checkpoint their rewrite, but changes the index entry's format. It is worth measuring once snapshots make long lists common.

## Bytes written and kept

`count_io 4`, 2,000 uniform edits of one share of a 1 GiB file, with the last 16 versions kept. The counts use a simulated clock.

| Edits that retain | Size | Bytes written by ten servers for each byte | KiB read | KiB kept for each edit |
|---|---|---|---|---|
| None | 4 KiB | 12.0 | 0.2 | 0 |
| The first | 4 KiB | 66.7 | 22.8 | 23.4 |
| 16 | 4 KiB | 74.1 | 23.3 | 26.4 |
| All | 4 KiB | 16.0 | 0.7 | 0.3 |
| None | Studio | 7.9 | 0.0 | 0 |
| The first | Studio | 13.2 | 27.8 | 34.1 |
| 16 | Studio | 14.6 | 30.5 | 39.3 |
| All | Studio | 8.4 | 0.8 | 0.4 |

The first edit of a shared group copies its 24 KiB, so a scattered 4 KiB edit keeps 16 to 18 times its 1.5 KiB slot. The target is 1.5 times, and
copy-on-write cannot reach it. Retaining at every edit is cheap only because most of those versions are dropped before a checkpoint.

An undo tree, which saves the old slot and overwrites in place, and [patched groups](patched-groups.md) are two ways towards the target. Nothing outside the store sees how a version is held:
callers name a version for a read, a staging's base or a subtree's source.

## A checkpoint must still fit

Pins hid two costs, because a full disk dropped them.

**Reference counts.** The copy of a shared tile adds a reference to each of 64 children. I first assumed that their counts share one or two pages,
as they do after an upload. After scattered copy-on-write edits each can be in its own page, so one 4 KiB edit can rewrite 750 KiB of the table. A test with
that layout made an admitted edit fail its checkpoint with `DiskFull`. Reserving 64 pages for every tile is safe, but 6,000 edits would then reserve
13 GB (computed), and the reserve file allocates what is reserved. A checkpoint writes each page once, so the total is capped by an upper bound of the
table's size, which one path of the B-tree gives.

**Holes.** A hole within a group copies the rest. That space normally returns with the checkpoint, so it could take three quarters of the headroom.
Under a retained version it never returns, and left nothing for removing a file. It is now admitted like records.

A proposal that only drops versions is always admitted. The garbage list then frees as few tiles in each checkpoint as fit.

## The space that versions hold

| Option | Verdict |
|---|---|
| The sum of the trees' records | 16 small saves of a 60 GB file would count as 960 GB |
| Compare each edit with the newest retained tree | Exact, but adds a tile read to the edit path |
| Count in the checkpoint | Garbage is freed later and names no share |
| Add what each root replaces | An upper bound. A block that is overwritten a million times counts a million times |
| That bound, and then a paced walk of the tiles in which the versions differ | Chosen |

The property test requires the shares' totals to equal the allocator's. It and the restart test found three faults of mine: the queue of shares to
measure did not survive a restart; a measurement that overlapped a mutation was recorded as final; and loading an evicted share for its measurement
queued it again, for ever.

## Scrubbing and leaks

Scrubbing each version separately would read a file 17 times. Skipping equal hashes would miss a second stored copy. So one walk descends all versions
together, merges links by location, and reports a damaged node for each version that refers to it. The measurement uses the same walk.

A search for leaks kept 130 bytes for each shared node. It now keeps 16, by finding the nodes with excess references in its second pass, and takes the
groups in windows of addresses. Shared tiles stay in memory in every window; a dense file has one for 64 groups.
In one run on a memory disk with 1.1 million shared groups, it freed what a damaged tile had leaked, and a search took 1.9 s. The suite uses windows of 1 to 1,000 groups.

## A deadlock

A graft locked a branch of its target and then read the same position of its source. No two such trees had shared a branch in memory before subtrees
could be taken from another version. The property test hung at its fourth seed. The source is now split first.
