# What limits the edits of one file

## Problem

fio at depth 64, with Zipf offsets, made about 9,000 durable 4 KiB edits a second through NBD. The target is 20,000.

## One round

A proposal names the signed root of its parent, so a file has one round at a time. Tracing the system calls of an export and a server on an idle
machine showed 286 rounds a second, of 32 edits each:

| Step | ms |
|---|---|
| The export verifies the proof, signs the root and plans the next batch | 0.4 |
| It codes the batch, looks up its proof and signs | 0.5 |
| It encrypts and sends 45 kB to each of ten servers | 0.65 |
| It receives replies and requests | 0.3 |
| It waits. A server computes for 0.4 ms before it submits its log write | 1.65 |

The 64 callers had split into two groups. While one group's round ran, the other's next edits waited. So each edit took two rounds, and each
round's fixed cost, about 2 ms, was spread over half of the edits.

## Options

| Three runs of 4 s on a slower idle machine | Edits a second at depth 64 | CPU, µs | At depth 256 | CPU, µs |
|---|---|---|---|---|
| Before | 7,198 to 7,383 | 380 to 388 | 11,581 to 13,692 | 255 to 284 |
| **The batch waits for acknowledged callers** | 8,296 to 8,796 | 314 to 327 | 13,175 to 13,507 | 224 to 233 |
| It also codes their edits as they arrive | 8,189 to 9,052 | 307 to 320 | 13,103 to 13,720 | 228 to 230 |

**Waiting for the acknowledged callers: kept.** After a batch of four or more edits, the next one waits for as many new edits, for at most
half a round or 4 ms. It gains more where rounds are slow. On a busy machine with a saturated disk, simultaneous runs gained 42 to 58% at depths
16 and 64, for 15 to 36% less CPU. In simulation at a 10 ms round trip, an edit takes one round instead of two.

Independent callers send nothing in return, so the wait only delays them. Each failed wait therefore quadruples the number of batches until the next, up to 256,
and the first four batches never wait. Under 1% of the edits of a simulated open loop at 1,000 a second are delayed. An artist's five edits a second form no such batch.

**Coding edits early: rejected.** Commit `1b67bd9` codes queued edits while the previous round is in flight. Simultaneous runs gained 1 to 6% at depth 64 and nothing at 256,
for up to a sixth more client CPU, because edits that a later one replaces are coded too. The table's variant does it during the wait, and is within the noise.

## The miss

A program with the same messages, cryptography and log write, but no store or NBD, made 344 to 356 rounds of 64 segments a second on that
machine, which is 22,000 to 23,000 segments. So at depth 64 the target is within 12% of the floor, which counts no time for the callers. fio alone needs 20 µs for an
edit, or 1.3 ms a round.

More depth does not reach it there either: 512 gave 12,700 to 14,500. On the faster machine, before the wait was added, depth 256 gave 15,300 to 18,500. The export's one thread needs 36 to 46 µs for an edit, which caps it
near 25,000 a second, and it is idle while the servers work and sync. Overlapping the two would need proposals on an unsigned parent, which the protocol does not allow.
