# What silent and lying servers cost a read

## Problem

A liar cannot change a read's result, but its useless reply costs a second round trip. The example `read_faults` measures that in
simulated time: one client, 20 files, 25 operations a second, and two faulty servers of ten. A healthy read takes 4 to 6 ms.

| Two servers | Reads over 6 ms, before | p99, ms | After | p99, ms |
|---|---|---|---|---|
| Corrupt blocks | 1.56% | 11 | 0.12% | 5 |
| Corrupt proofs | 1.64% | 10 | 0.17% | 5 |
| Drop every edit | 6.50% | 12 | 0.22% | 5 |
| Claim invalid proposals | 1.75% | 8 | 0.11% | 5 |
| Refuse at random | 1.36% | 8 | 0.06% | 5 |
| Go silent | 0.03% | 5 | 0.03% | 5 |

The later runs also had the client's cache, which spares some requests for blocks. A scenario test counts without it: in 600 reads
of ten files, a liar is asked for blocks at most eight times.

## Causes

Each file's handle learned of a liar by itself, and forgot after a minute. A refusal cost one second. Old blocks or a wrong proof cost
nothing, because an honest share at another version sends the same.

Now the connection pool keeps one penalty for each server, which each repeated fault multiplies by four, up to 17 minutes. Blocks of
another tree count if the share claims the head's version, or lacks even the proposal of a version that the reader knew beforehand.

Lateness is left out. Honest servers are late under load, and growing penalties would then override the ranking by latency. The pool
already ranks a server by its oldest unanswered request, for all files at once. That is why silent racks needed no change: the slowest
read took 16 ms, and 48 ms at a round trip of 12 ms. With two real servers stopped under 1,000 reads a second, it took 9 to 28 ms.

The first version penalized at each refusal. Polling one deleted file would have penalized all its servers, so a refusal now counts only
if the read succeeds without that share.
