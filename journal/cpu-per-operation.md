# CPU for each operation

The goal is ten times the operations per CPU-second of erasure-coded Ceph. [Side by side](peers.md) it is three to five times.
This entry has the profile and the changes so far.

## The profile

`perf` on a heavily loaded machine, before the changes, as shares of all samples:

| Cost | 4 KiB writes, 8 x 16 | Studio mix |
|---|---|---|
| Kernel on the event loops: TCP and wake-ups | 18% | 20% |
| Kernel on the disk threads: writes, syncs and wake-ups | 19% | 19% |
| libc on the event loops: allocation and copies | 8% | 14% |
| BLAKE3 | 6% | 4% |
| Tree walks and cache lookups | 8% | 3% |
| AES-GCM | 1% | 3% |

Cryptography is under a tenth. No function outside the kernel reaches 6%, so local tuning cannot gain a multiple.

## Changes

The method is that of [the threading entry](threading-model.md): medians of three 2 s runs, CPU in microseconds.

| Change | 4 MiB write | 4 KiB write, depth 1 | 4 KiB writes, 8 x 16 | Studio mix | Kept |
|---|---|---|---|---|---|
| glibc's allocator, thin LTO | 114,740 | 7,355 | 797 | 1,043 | |
| mimalloc | 97,292 | 7,135 | 797 | 972 | Yes |
| mimalloc, fat LTO, one codegen unit | 90,624 | 6,663 | 760 | 1,015 | No: the ranges overlap, and builds are slower |
| mimalloc, commits on the event loop | 93,698 | 5,631 | 694 | 928 | Yes |

mimalloc's gain is clear only for large writes. It was measured with transparent huge pages, and ships without them to keep
resident memory low.

These changes follow the profile, but were not timed alone. The first four are in every row above.

- A proof walked from the root once for each of its hashes. Neighbouring hashes now share their path.
- A tile that is read from disk hashes its lowest level in SIMD batches.
- The store's caches use foldhash in place of SipHash.
- Decoding a byte string no longer zeroes its buffer first.
- A reader verifies the records of k shares in one SIMD batch.

## Wrong guesses

- `has_space`, `statvfs`, share lookups, timers and the two signatures of a version were suspects. None reached 1% under load.
- Writing the log in one system call (`RWF_DSYNC`) showed no gain in a microbenchmark, on a machine too loaded to be sure.
  A disk without FUA still needs a write and a flush.

## Not tried

Hashing each level of a server's new tree nodes in one batch, asking only one of the k data shares for the proof, and
decoding frames without a copy. The profile puts each at a few percent.
