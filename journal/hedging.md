# When a read hedges

## Problem

On 40 servers read p99 was 1.2 times bare TCP's. A read waits for the slowest of six servers, so its median there (4.3 ms) is already
close to the hedge delay of 1.5 median round trips. We inferred that over a fifth of the rounds then hedge. At that rate the delay jumped to eight
round trips until the budget had recovered, and the slow rounds in between did not hedge at all.

## Options

`hedged_reads.rs` in the test kit's scenarios makes 3,000 reads on simulated time. The round trip is 23 ms, and each server is paused for about 15% of the time.

| Hedge delay | Read p99, ms | Requests for each read |
|---|---|---|
| No hedging | 108 | 6.00 |
| Jumps once a fifth of the rounds hedge | 86 | 6.25 |
| **Grows gradually, and settles where a fifth hedge** | 81 | 6.22 |
| The same for a tenth | 88 | 6.11 |
| The same for a twentieth | 93 | 6.06 |

The chosen row improves both columns, though by less than we expected. It has not been measured by itself on real machines.
A hedge leaves late by design, so only the [spare share](spare-share.md) halves the tail, for 11% more CPU. Bare TCP also reads no disk.

We also suspected hedges of the 7.8 requests for each operation on that cluster, where the protocol needs 6.8. The same simulation with a fifth
of edits takes 7.1, and 7.7 at a quarter of the rate, where more roots travel alone. Hedges were 0.2 of that in both.
