# The share store

## Problem

A server must make a 1.5 KB record and a tree update durable in one sync, read any range with one `pread`, and hold
terabytes with memory and start-up time that do not depend on them. It must also take a 60 GB write atomically, switch to a
caught-up version atomically, and keep a version readable for hours while it is being overwritten.

The design is a log, an in-memory overlay, and sparse files with fixed offsets; `docs/storage.md` specifies it. A copy-on-write
log was built for comparison (`copy-on-write-store.md`). The other alternatives under Decisions were rejected by reasoning.

## Decisions

**Fixed offsets, not a copy-on-write heap.** A heap makes pins and atomic switches trivial, but needs a persistent
allocator and cleaning, and scatters a file that is edited at random.

**Two slots for each tile.** The first plan overwrote tiles in place and let replay repair torn ones. That requires replay to
run on a tree whose parents may point at children that were never written, and a torn tile looks like a rotten one. With two
slots, the tree that the header names is never touched, and a bad checksum always means rot. The price is up to 4 KiB more
for each 64 records, about 4%. Records are still overwritten in place, since replay never reads the ones that it replaces.

**Unordered layers with a bit mask.** The first plan stacked layers by generation and merged the top one down. Merging under
concurrent checkpoints then needs a cursor or a chain of new layers. Instead, each pointer carries the set of layers under
it. The root pointer tells which files are live, and a merge is an ordinary checkpoint that also copies subtrees whose mask
has a given bit. One writer serves checkpoints, merges and stagings. The costs: a share has at most 64 layers, and a staged
write into part of a larger file is written twice, because it is merged into the largest layer.

**Stamped links in the overlay.** A version is a persistent binary tree, so retention is just keeping old roots. Such a tree
normally has to be rebuilt after a checkpoint to release memory. Here a link carries the stamp of the edit that made it; a
stamp at or below the checkpoint's means "look it up on disk by position". A checkpoint therefore only drops a prefix of a
vector.

**The header is a snapshot of a past state.** Each logged mutation keeps a cheap copy of the share's state, and a checkpoint
writes one of them. Replay is then "skip to that position and run the same code as live requests".

**One `fdatasync` for each file, not `syncfs`.** `syncfs` would also wait for a large staging and for other programs' dirty
pages. A share's checkpoint costs four or five syncs instead, which would matter with thousands of busy shares on one server.

**End marks and a list of file ids in each batch.** Without the mark, rot in the last batch looks like a torn tail. Without
the list, one flipped bit in the log would cost every share on the server its vote.

## Measured changes

`accept` asked the kernel for the free space on every call. Reusing an ample sample for 50 ms moved the median of `accept`
plus `record_root` for one segment from 18.3 and 16.9 us to 16.2 and 15.2 us, in two alternating runs on a loaded machine. That
is close to the noise. The target was a few microseconds and is not met; the call hashes 30 tree levels one after another, and
in this benchmark it runs right after the thread has slept.

**Paced rounds.** With 48 shares and 250 studio edits a second, `compare_stores` counted up to 195 syncs and 16 MiB in one
burst. With the shares spaced out, the most in 4 ms is 8 syncs and 1 MiB. Shares also wait longer between checkpoints, so
checkpoint syncs fell from 0.21 to 0.17 an edit. The guess was that the burst set the p99. `measure_tail` on one core did not
confirm it: the p99 of a durable edit was 3.7, 2.3 and 2.8 ms before, and 3.4, 3.7 and 2.9 ms after. Its timer has a resolution of
1 ms, and the disk was fast and shared. Pacing stays for the counts. A share's checkpoint still takes four syncs. The thread
keeps its priority, because it takes the share's lock.

**Writeback in stagings.** `sync_file_range` after each large write cut sealing 394 MB from 213-263 ms to 18-29 ms. Staging
rose from 471-525 ms to 536-707 ms, because the caller now submits the I/O.

**Writes of at most 32 KiB.** In a file filled by 1 MiB writes, the kernel charged 963 KiB of dirty memory for each edit of one
record, since it dirties a whole folio. The charge was 33 KiB after 32 KiB writes and 5 KiB after 4 KiB writes. Filling cost
about 0.4, 0.7 and 2.1 ms of CPU a MiB. With 32 KiB, the servers' `write_bytes` for each byte of random studio writes fell from
about 24 to 13. Traffic at the device was not measured.

**Cold reads on threads** are in the commit "Move cold reads off the event loop", which the next commit reverts. A read tries
`RWF_NOWAIT`, prefetches a miss on a thread and runs again. With layers evicted every 200 ms, 4 KiB reads at depth 32 rose from
1,893 and 4,670/s to 10,202 and 7,188/s. At depth 1 the median rose from 0.91 and 0.62 ms to 1.19 and 0.91 ms, and the
servers' CPU by about 45%. The studio mix did not gain. The two builds also differed in unrelated client commits. Restore it for
disks that are slower than a thread hand-off, or for deep queues of cold reads.

## What testing found

The model test's 48 default seeds passed from the first run. Running thousands of seeds found three faults:

- The sweep for leftover files skipped a file for good if the share of the same id had just been created and was not durable.
  It now returns to that directory. This was the first guess for a leaked layer, and fixing it did not stop the leak.
- The leak: a staging's layer survived a crash that lost its share's creation, while an earlier removal of the same id was
  replayed. The removal deletes only older files, and the sweep left removed shares to their removal.
- A removed share came back after a power loss. The fault was in the memory disk, whose directories vanished when empty, so
  the store never synced that directory at start. A real file system keeps them, and now the memory disk does too.

After these fixes, 13,500 seeds of 250 steps passed.

Eight deliberate faults were put into the store to check the tests: one tile slot, no layer sync, no directory sync in a
checkpoint, none in a seal, stagings not frozen, pins not frozen, checkpoints of entries that are not durable, and no rewrite of
the last batch at start. The last two survived at first. One needed a log so full that checkpoints run ahead of it, the other a
batch longer than a page. With those tests, all eight are caught.

The memory disk runs each job inline, so the model test never interleaves a request with a checkpoint in progress. Only one
multi-threaded test on a real file system does.
