# The store's remaining misses, and their floors

Counts are from `count_io 4`, unless a section says otherwise.

## I/Os for a scattered edit

The target is 1.5. With records of 16 times the caches, an edit takes 1.04 writes and no read. At a studio server's ratio of 838, with all 9 TB equally busy, it also takes
0.63 reads. A tile takes 3,270 bytes of memory and its part of the cache is 1,760, so half of the edits must read theirs: the floor is 1.53. The rest is probably tiles that
the test's 2 MiB cache evicts before their checkpoint.

## Bytes for each byte

| Job | Measured | Target | Floor |
|---|---|---|---|
| 4 KiB | 14.09 | 14 | 10.0 for the log and the slot. The rest is tiles and history, which only longer checkpoints reduce |
| Studio sizes | 8.35 | 6 | 7.7 while files stay contiguous. [Moving groups](store-format-2.md) reaches 6.9, and takes 2.5 reads for 256 KiB |

## Requests on 40 servers

An operation is 2 share edits and 2.4 share reads.

**6.9 writes** (target 6) are 1.8 log writes, their 1.8 flushes, which the kernel counts as writes, and 2.1 slot writes. The other 1.2 fit the inode writes of
[ext4 without a journal](log-allocation.md#zeros), which those machines have. With a journal the sum would be 5.7.

**61 KiB read** (target 55) are 36 KiB of records, 18 KiB for the rest of the groups of the one share that sends the proof, and, by calculation, 7 KiB for the proofs of edits.
Groups of 8 would give about 50, and double the index, so that more reads would take two requests.

## Ten servers on one disk

`fio` makes 72,000 to 79,000 scattered writes of 1,536 bytes a second on the test disk. An edit needs 10.4, so the floor without any log is 7,000 to 7,600 edits a second, and three times Ceph would be 9,300.
An operation of the mix writes 67 KiB, and the disk takes 1,387 MiB/s in sequence, so its floor is 21,200 a second with all reads cached, against a target of 21,600.

These are `truckee bench` jobs of 8 s on an idle machine, with 128 requests in flight and uniform offsets in eight files of 256 MiB.

| Job | Near b4d8d3f: a second (slowest, ms) | 0c7d2fe, six jobs of each |
|---|---|---|
| 4 KiB writes | 5,129 (410) | 4,258 to 6,072 (41 to 126) |
| Mix | 14,492 (336); 17,422 (98) | 6,972 to 13,070 (142 to 230) |

The two columns ran on different machines, and we did not find out whether that or a change between them lowered the mix. With 64 writes of 1 MiB in flight,
the slowest took 416 to 624 ms; that queue alone takes 160 to 270 ms.
Only appending slots in place of overwriting them would pass those floors, and every read of an aged file would pay for it. A server with its own disk is not near either limit.

## A deleted file

Its header has 1,690 bytes in four sectors, and its index entry about 200 in two copies: 22 KiB on ten servers, against a target of 4. Replaced headers that await reuse made it 39 KiB in a grid of 900 such files.

| Part | Bytes | Least, by estimate |
|---|---|---|
| Control record, mostly the signed placement | 893 | 100, with a table of server identifiers and racks |
| The deleting root | 326 | 210 |
| The root before it. Up to 64 are kept, for writes that raced with the deletion | 326 | 0, if they expired |
| The header's other fields and padding | 503 | 0, if tombstones were packed |
| Index | 200 | 85 |

So the target equals the floor of a separate encoding that needs all four changes. A tombstone cannot drop its placement, because it moves with repair so that the deletion stays
provable. We did not build it: a million deleted files take 22 GB of the studio's 5.6 PB.

## Idle servers of 0.1.0

After one run, 40 idle servers read 516 MiB/s and wrote 324 MiB/s for 55 s. That is 445 MiB written on each, and 1.6 bytes read for each. Its logs are gone, so we tried both suspects on ten servers on a loop device.

| Suspect | Result |
|---|---|
| The last checkpoint, after 50 s of the studio's load on cold data | One burst of 22 MiB a server, with 0.3 bytes read for each byte. Too little |
| Shares that an upload had dropped, here because three servers were paused | They were rebuilt from their peers without a rate limit, with 1.7 bytes read for each byte |

The second matches in its ratio and its order of size: a share of those files has 384 MiB, and [uploads dropped 27% of them](upload-pacing.md). Today no share is dropped. After the same 50 s, today's
servers write one checkpoint of 43 to 49 MiB each, and then under 1 MiB a second in all.
