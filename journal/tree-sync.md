# Syncing trees

**Problem.** A second `cp -r` sent everything again, trashed the first copies, dropped owners and links, and stopped at a FIFO. With `rsync` from a mount,
a 4 KiB edit read 144 MiB. A sync must know three things cheaply, also after a kill: whether the source has changed, whether someone else has changed the copy, and where they differ.

## Where the record of a copy is

Only the chosen options were built. The costs of the others are computed.

| Option | Result |
|---|---|
| A state file in the destination | It shows in listings. A kill between a file's commit and its record makes our own write look like a colleague's |
| A database on the client | The same window, unless it is written ahead. Another machine has no protection |
| An extended attribute | Atomic with the data, but one more segment (15 kB) for each file, and a round trip for each check |
| **A tag in the file's metadata** | Atomic with the data, and part of every status. Only 19 of the 128 bytes were free, and it takes 17 |

The tag cannot hold the copy's tree root, which the writer learns only after it has signed the metadata. So it holds the number of its own version, which a conditional
commit knows. If the file has a later version, we fetch the tagged root from the servers' history and compare contents and attributes. So `version keep` on a backup causes no refusal.
After 16,384 versions that root is gone, and the file counts as changed.

A save by rename leaves a file without a tag. A tag on the directory tells that from a first sync.

A local file has no such field, and an extended attribute would make the copy differ from its source. Each local directory gets a log in the user's configuration
directory. The record precedes the rename, and omits the change time, which the rename sets. A second record adds it.

## Finding the differences

The two grids encrypt with different keys and salts, so their hash trees have nothing in common.

| Option | Result |
|---|---|
| Copy the ciphertext under the same keys | The trees are equal, but the studio's write capability then changes the backup, and the encodings must match |
| Retain the synced version in the source | It needs a write capability, changes the source, and holds its space |
| Store the source's hashes in a second file on the destination | No entry owns that file, so a purge leaks it |
| Store them in an extended attribute | 128 KiB gives 1 MiB ranges for 4 GiB, and is read whole |
| **Cache one level of the source's tree on the client** | 40 bytes for each 128 KiB. Its loss costs only time |

The client recomputes the upper levels, descends only where the new tree differs, and then compares the bytes of those ranges, because reading a byte costs 1.1 and writing it 3.7.
With 256 KiB ranges, an edit across a boundary would move 1.2 MB. `TreeWalk` would need a sequential request for every 128 parents at the last step, so the descent uses concurrent proofs.

A local source has no tree. Digests of its ranges would save the download of the copy, at the cost of hashing every upload. That is not built.

One proposal has at most 2,048 subtrees, and several versions would not be atomic. Past that limit the ranges double in size until they fit, so thousands of scattered edits rewrite most of a file.

## Links

Remembering every file's path costs memory for each file of a tree that may have no link. Instead, the first link starts a scan of the source's directories, and links are made
after the walk. A grid's link does not keep its file alive, so the primary name always gets an owning entry: if the source loses that name, the next one is uploaded again.

## Measurements

Ten servers and the client on one 32-core machine, release build, fsync and TLS on, behind proxies with a 2 ms round trip. `scripts/benchmark-trees` with 15,000 files of
4 KiB, 100 in each directory. Each cell is the median and the range of three runs, in files a second. The machine's host was busy during the third, which gave most of the minima.

| Files at once | Upload | Unchanged | `du` | Download |
|---|---|---|---|---|
| 64, as `cp` had | 1,505 (1,503 to 1,527) | 8,191 (7,806 to 8,268) | 8,363 (8,017 to 8,626) | 1,664 (1,620 to 1,932) |
| **256** | 2,030 (1,952 to 2,118) | 8,797 (7,982 to 9,307) | 7,070 (6,353 to 8,209) | 1,530 (1,469 to 2,045) |
| 768 | 2,469 (2,052 to 2,537) | 10,330 (6,626 to 10,798) | 8,916 (5,931 to 8,947) | 1,656 (1,504 to 1,965) |

Only the grids of the middle row had first stored two files of 1 GiB. `sync` uploaded one at 245, 316 and 345 MiB/s, directly after `put` at 344, 323 and 369: 0.71, 0.98 and 0.93 of its rate.

We chose 256, because opening a file reads up to 256 KiB before its size is known, and that keeps the bytes in flight at the earlier 64 MiB. For 768, that read needs a permit of its own.

**Wrong guess.** We expected round trips to limit `du`, but twelve times the concurrency gained 7%, and it misses its target of 10,000 a second. A file costs 13 requests, 0.5 ms
of the client's CPU time and, in a debug build, 0.66 ms of the servers'. Ten event loops are therefore the likely limit, which a larger grid should confirm. A lookup that also returns the root would save four requests.
Sizes in directory entries would save all of them, but every append would then write its directory.

Between two grids without proxies, counting all loopback bytes with TLS handshakes, in one run:

| 4 GiB file | Bytes | Seconds |
|---|---|---|
| First backup | 20.7 GB | 11.9 |
| After a 4 KiB edit | 487 kB | 0.10 |
| After one across a 128 KiB boundary | 817 kB | 0.10 |
| Unchanged | 99 kB | 0.03 |

## What failed

The first download set the file's size after its times, which reset the modification time. The tests' rule that a repeated sync changes nothing found it.
