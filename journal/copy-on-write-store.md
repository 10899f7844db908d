# In-place writes against a copy-on-write log

## Problem

The store writes each record twice: to the log, then in place. A log-structured store writes it once, but must clean, and
scatters a file that is edited at random. Which costs less on a disk that is 80% full?

## Method

In release 0.1.0 (commit d553b42), `cargo run --release -p truckee-store --example compare_stores -- zipf` drives both with the same edits; the other traffic is
`uniform`, `small` and `sequential`. It fills 48 shares of 24.6 MB, overwrites that volume three times at 250 edits a simulated
second with one sync each, and then verifies reads. The tables give the third pass. I/O is counted in whole 4 KiB pages, with no
page cache, a 24 MiB tile cache, and no file system metadata except a page for each directory sync.

The copy-on-write store appends edits, relocated records and tiles to separate 4 MiB zones, and cleans by dead space and age. A
checkpoint takes two syncs for all shares. The comparison favours it: it has no replay, checksums, history or pins, and its
cleaner's 192 MiB reserve comes on top of the 20% of free space.

## Results

Disk bytes for each byte of records, written / read:

| Edits | In place | Copy-on-write |
|---|---|---|
| Studio sizes, Zipf 1.1 | 2.40 / 0.12 | 3.44 / 4.19 |
| Studio sizes, uniform | 3.03 / 0.45 | 4.63 / 6.42 |
| 4 KiB, uniform | 10.7 / 4.2 | 11.7 / 16.1 |
| Sequential, 1 MiB | 2.07 / 0 | 1.05 / 0.08 |

Reads after that ageing, as calls and KiB, tiles included:

| | 256 KiB at a random offset | Sequential 1 MiB |
|---|---|---|
| In place, after any traffic | 2.1, 102 | 4.8, 391 |
| Copy-on-write, after Zipf | 7.8, 128 | 27.8, 498 |
| Copy-on-write, after uniform | 13.3, 150 | 50.5, 589 |
| Copy-on-write, after 4 KiB edits | 64.7, 355 | 258.6, 1,422 |
| Copy-on-write, after sequential | 2.1, 105 | 4.3, 404 |

Memory does not decide it, since both keep their index in tiles on disk. By calculation, the zone table takes 12 bytes a zone, or
3 MB for each stored TB, and the in-place store nothing. Dirty and cached tiles are bounded in both.

## Decision

In-place writes stay. Cleaning costs more than the second write on all random traffic, and reads of an aged file take 4 to 50
times as many calls. The copy-on-write store's reads were still getting worse from the second pass to the third. It wins on
sequential writes, with half the bytes, and it needs almost no checkpoint syncs. Only one fill level and one cleaning policy
were tried, and its cleaner does not rejoin neighbouring records.
