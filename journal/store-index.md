# The store's index: redb or a small B+ tree

## Problem

Format 2 needs three ordered maps: shares, reference counts and free extents. They change only at a checkpoint, in one sorted batch,
and must switch atomically with tiles and headers. A maintained library is preferable to our own code if it meets the targets.

## Measurement

redb 5.0.1 ran on a counting in-memory backend, with 200,000 random 32-byte keys and 84-byte values, inserted 2,000 to a transaction.
The program was not kept.

| | redb | redb with quick repair | Our tree |
|---|---|---|---|
| Syncs added to a checkpoint | 1 | 2 | 0 |
| Reads to open after a crash | 8,385, or 33 MiB | 6 | 1 |
| Writes to update 50 entries, after merging neighbours | 102 | 103 to 108 | Allocated consecutively, so about 3 by calculation |
| Filling | 739 MiB in 178,677 writes | 740 MiB | About 720 MiB with both copies, in larger batches |
| One flipped bit in a stored value | Returned as the value | The same | The other copy is used |
| A lookup that misses the cache | Blocks | Blocks | Asynchronous |

## Decision

Our own tree, about 200 lines. The flipped bit decided it: redb did not check the page's checksum on an ordinary read. Checksums inside
the values would not cover keys and branch pages, and a reference count that silently goes missing frees live data. Its writes also do
not merge, which matters at 3,000 I/Os a second, and a constant start-up time costs two syncs. fjall and RocksDB were not measured: their
own files and compaction threads do not fit the deterministic simulated disk.

The price: pages are never merged, only dropped when empty, so the index can stay as large as at its peak. A rotten copy is not repaired until
its page is rewritten, and nothing scrubs the second copies.
