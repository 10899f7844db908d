# The hash, its batching and the erasure code

The hash and the generator matrix are part of the stored format, so they had to be chosen before any data existed. At
3-of-10, a 4 KiB segment becomes ten blocks of 1376 bytes, and hashing them was most of the client's CPU time.

**Decision:** keyed BLAKE3, with one block in each SIMD lane; Reed-Solomon as Lagrange interpolation, on the field
kernels of `rustfs-erasure-codec`.

All times are microseconds on one core of a shared AMD Zen 5 virtual machine with AVX-512, GFNI and SHA-NI. Each is the
fastest sample. Other jobs were running and repeated runs differed by up to 35%, so compare within one table.

## Hash

*Encode* hashes 10 blocks and 11 block tree nodes for each segment. *Verify* hashes 3 blocks and 12 nodes. *Path* is 30
dependent tree nodes. The column headings give the segment count.

| | Encode 1 | 10 | 256 | Verify 1 | 10 | 256 | Path |
|---|---|---|---|---|---|---|---|
| SHA-256, `aws-lc-rs` | 10.5 | 106 | 2,711 | 4.1 | 41 | 1,054 | 3.3 |
| BLAKE3, one input at a time | 25.3 | 250 | 6,214 | 8.4 | 83 | 2,084 | 3.6 |
| `blake2b_simd::many` | 10.5 | 81 | 1,994 | 6.8 | 32 | 746 | 6.6 |
| BLAKE3 `hash_many` | 5.9 | 21 | 500 | 5.8 | 12.5 | 171 | 3.4 |
| BLAKE3 `hash_many`, padded batches | **3.8** | **21** | **506** | **3.4** | **7.7** | **177** | **3.3** |

Unbatched BLAKE3, which the first draft used, was the slowest option. Batched, it is 5 to 6 times as fast as SHA-256
from ten segments on. `hash_many` runs one pass for each power of two in the input count: 15 chunks took 6.8 and 16
took 1.9. Hence the padding of a batch with unused lanes.

The choice has two costs:

- **SHA-256 wins on a lone record,** 1.4 against 2.8. Ten servers each verify one record of a 4 KiB edit, so by these
  figures that edit's block hashing totals about 24 with SHA-256 and 32 with BLAKE3. At ten segments it is about 240
  against 60. We accepted a loss of 8 on the smallest edit, which is less than one signature check, for that gain.
- **`hash_many` is a hidden API,** so the version is pinned. The format does not depend on it. The input of a block
  hash is padded to a multiple of 64 bytes, which lets a batch produce exactly `blake3::keyed_hash`. A test checks that
  for every trailing chunk length.

## Erasure code

*Encode* computes 7 parity blocks for each segment. *Decode* computes 3 data blocks from 3 parity blocks.

| | Encode 1 | 10 | 256 | Decode 1 | 10 | 256 |
|---|---|---|---|---|---|---|
| ISA-L 2.30, tables prepared | 0.34 | 3.3 | 97 | 0.13 | 1.5 | 42 |
| `rustfs-erasure-codec` 7.0.1, `ReedSolomon` over whole shares | 0.77 | 4.7 | 147 | 0.39 | 1.8 | 57 |
| Its `mul_slice` kernels, 1376 bytes a call | 0.56 | 6.1 | 165 | 0.25 | 2.8 | 84 |
| The same, rounded up to 1408 bytes | 0.44 | 5.0 | 150 | 0.18 | 2.0 | 64 |

ISA-L is the fastest, but `isal-sys` runs autotools and ISA-L's kernels need an assembler, and Truckee must install with
only a C compiler. It would save about 0.2 of the 3.6 that a segment takes to encode.

The kernels beat `ReedSolomon` only for one segment. The larger difference is that `ReedSolomon::new` took 40, for each
opened file. Its systematic Vandermonde matrix is the Lagrange basis at the points `0..k`, so we compute the coefficients
directly, for encoding and for any set of sources. That needs no matrix inversion, and it made the planned cache of
inverses unnecessary. The library selects its kernel at run time (here GFNI with AVX-512). The kernels do not use rayon,
and the process had one thread after every row of the table.

## The shipped codec

`cargo bench -p truckee-format`, with the draft's binary run alternately. These times include encryption, allocation
and copies.

| | Draft 1 | 10 | 256 | Shipped 1 | 10 | 256 |
|---|---|---|---|---|---|---|
| Encode | 24.4 | 257 | 9,543 | 5.6 | 37 | 903 |
| Verify 3 shares, a call for each | 7.3 | 82 | 2,255 | 8.3 | 11.8 | 198 |
| Verify 3 shares in one call | | | | 2.9 | 8.0 | 194 |
| Decode from data shares | 1.3 | 9.0 | 254 | 0.9 | 7.2 | 185 |
| Decode from parity shares | 2.0 | 11.9 | 1,555 | 1.1 | 8.5 | 214 |
| Rebuild all shares | 25.2 | 263 | 9,284 | 5.3 | 32 | 805 |
| Fold scattered leaves to the root | 3.1 | 16.6 | 421 | 3.9 | 7.4 | 98 |

A subtree of 256 leaves went from 28 to 4.3, and `SegmentCodec::new` from 41 to 0.14. Two cases have nothing to batch
and became slower: one record of one share, by 0.3, and one tree path, by 0.7.

What each change gains alone, measured by removing only that change from the shipped code:

| Variant | Encode 1 | 10 | 256 | Verify in one call 1 | 10 | 256 |
|---|---|---|---|---|---|---|
| Shipped | 5.6 | 37 | 903 | 2.9 | 8.0 | 194 |
| Blocks hashed one at a time | 25.6 | 258 | 7,418 | 6.8 | 74 | 1,920 |
| Nodes hashed one at a time | 6.7 | 50 | 1,323 | 3.3 | 20 | 538 |
| No padding of batches | 8.0 | 37 | 1,042 | 5.2 | 13.1 | 194 |
| One segment a batch, not 16 | 5.5 | 53 | 1,620 | | | |
| The whole input as one batch | 5.5 | 37 | 949 | | | |
| No rounding up to whole vectors | 5.8 | 38 | 1,085 | | | |
| One entropy call for each segment | 6.0 | 37 | 965 | | | |

The differences of the last three rows are within the noise.

## What did not work

- **The first rule for large blocks** left the batch whenever there were fewer inputs than chunks. Counting SIMD passes
  instead took the encoding of one 64 KiB segment from 86 to 59.
- **A direct `keyed_hash` for a lone node** was meant to remove the slowdown of one record. It changed nothing (8.4
  against 8.4 for three calls), so it was dropped.
- **BLAKE3's portable backend** hashed a tree path in 2.5, against 3.0 for AVX-512. We measured that on one processor
  model only, so the library's choice stays.

## Still open

In one early run, encoding 256 segments took 1,722 with glibc's defaults and 1,122 with its trim and mmap thresholds
raised, which points to page faults in the output buffers. The later runs showed no difference. The allocator is the
binary's choice, and is worth measuring on a real upload.
