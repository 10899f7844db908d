# Fewer messages: shared rounds, but no lease, cache or spare share

## Problem

With 3-of-10, a read sent 6 requests and an edit 20. A read waited for all six replies, so the stall of
any one server delayed it until the hedge. On separate one-core machines at the studio load, reads had a
p50 of 6 ms and a p99 of 23 ms, mostly for that reason.

## Method

Commit `cf99d29` has every variant behind an environment variable, and the next commit reverts it.
`cargo run -p truckee-testkit --example message_costs` makes the simulated figures: ten servers, a 64 MiB
file, round trips of 2 to 4 ms, and a stall of 10 to 20 ms on each server about once a second. The load is
12,000 operations of the studio mix (80% reads, 4 to 256 KiB, Zipf 1.1), in a closed loop with one seed.
Bandwidth and CPU cost no simulated time, so the simulator understates the price of extra requests.

Each cell has requests and KiB for each operation, and the p99 of reads in ms. Each row is one change alone.

| Variant | Depth 1 | Depth 16 | 1:1 mix | A writer and four readers |
|---|---|---|---|---|
| Before | 8.82, 67.5, 14 | 5.91, 67.4, 16 | 12.96, 100.7, 15 | 7.39, 51.9, 14 |
| Shared rounds | 8.82, 67.5, 14 | 3.98, 66.8, 16 | 12.96, 100.7, 15 | 7.39, 51.9, 14 |
| Commit to W, the rest after 20 ms | 8.47, 67.4, 14 | 5.84, 67.3, 17 | 11.64, 100.2, 15 | 7.50, 51.9, 14 |
| Cache of 8 MiB | 8.82, 52.7, 14 | 6.06, 53.6, 16 | 12.96, 90.9, 15 | 7.44, 48.4, 15 |
| Lease of 200 ms | 6.41, 67.3, 14 | 3.42, 66.3, 15 | 11.44, 100.5, 14 | 6.98, 51.9, 15 |
| Lease and cache | 5.08, 52.4, 4 | 1.89, 52.5, 6 | 10.59, 90.7, 11 | 6.97, 48.9, 16 |
| Hedge at 2 round trips, not 3 | 8.83, 67.6, 11 | 5.83, 67.4, 13 | 12.97, 100.8, 12 | 7.39, 52.0, 12 |
| Hedge at 1.5 | 8.83, 67.6, 9 | 5.87, 68.0, 12 | 12.97, 100.8, 10 | 7.40, 52.3, 10 |
| Hedge at 1.1 | 9.87, 75.9, 8 | 7.73, 86.6, 8 | 13.12, 102.1, 9 | 8.43, 63.5, 10 |
| Spare root | 9.61, 67.6, 13 | 6.61, 67.4, 14 | 13.46, 100.7, 14 | 7.72, 51.5, 13 |
| Spare root and blocks | 9.60, 79.7, 4 | 6.56, 79.8, 6 | 13.45, 108.4, 4 | 7.72, 66.1, 11 |
| Ask W unless the version is our own | 8.82, 67.5, 14 | 5.91, 67.4, 16 | 12.96, 100.7, 15 | 7.54, 51.2, 13 |
| **Chosen combination** | 9.60, 72.9, 4 | 3.98, 66.9, 13 | 13.45, 104.0, 4 | 7.71, 57.8, 9 |

`truckee bench` on ten server processes of one shared 32-core machine (two clients, median of three runs
of 2 s) confirmed the counts: shared rounds took depth 16 from 5.7 requests to 3.9, and the cache took 70 KiB
to 54. It did not resolve CPU time. That was about 2.2 ms an operation at depth 1 and 1.0 ms at depth 16, and
it varied by 10% between variants that do the same work. No CPU gain is claimed for any row.

## Options

**Shared rounds: kept.** A read that finds others in flight yields to the scheduler once before it sends.
Reads that arrive meanwhile ask only k shares for blocks, and take the root from it. The round closes before
its first request leaves, so it is as fresh for them as their own would be, and no rule of the model changes.
It saves a third of the requests at depth 16, and a lone read does not yield.

**Committing to W servers: rejected.** It saves 4% of the requests, or 10% of the 1:1 mix, and those are the
smallest. Without spares in the commit, each stall reaches the writer: the mean write rose from 8.5 to 9.7 ms
and its p99 from 10 to 20 ms. Other clients' readers meet shares without the root and write it back, so
that workload sent more requests than before.

**Leases: rejected as unsafe.** In the variant that we built, W acceptances give the writer a lease from the
time it sent the proposal, and every takeover waits for a whole lease. A hit then needs no message, and the
mean read falls from 4.2 to 1.7 ms. The `lease_fault` example of that commit pauses the holder while a rival's
write is acknowledged. If the holder's clock runs during the pause, none of 50 seeds reads old data. If it
stops, as `CLOCK_MONOTONIC` does during a suspend, all 50 do. The stopped clock is modelled by moving the
lease's expiry. Without the cache, all 50 were right, because the k replies carry roots; but k shares are
no quorum, so that is luck. A lease also adds 200 ms to each takeover and does nothing for other clients.

**A cache behind a freshness round: rejected.** It is safe: the round asks only for roots, and the cache
answers if the version is unchanged or only this client has written since. It saves 22% of the bytes of the
studio mix, but no request and no round trip. That falls to 10% for the 1:1 mix, 7% with other readers, and
2% for uniform offsets, although the cache held an eighth of the file. It costs 8 MiB for each file and a
copy of each read and write, and a second round trip when another client's version spoils an expected hit.
A mount or an NBD device normally has the kernel's page cache above it, which takes the same hits first.

**Earlier hedges: two round trips.** Down to 1.5 they cost nothing in the simulator, and at 1.1 they add up to
31% to the requests. On real processes at depth 16, 2 added 2% to the bytes, and 1.5 with a minimum of 1 ms
added 6%. Real round trips vary more than simulated ones, so we stopped at 2. Only freshness rounds changed.

**A spare share: kept for short reads at low depth.** It is the only safe variant that removes a stall
instead of shortening it. For all reads it adds 18% to the bytes. Up to 64 KiB it adds 8% with the same p99
of 4 ms, and up to 16 KiB it adds 3% with a p99 of 7 ms. It also adds one request to each read. A client with
over two reads of the file in flight is more likely limited by throughput, so it asks no spare, and accepts
a p99 of 13 ms in place of 6.

**Asking W shares: kept.** A reader used to ask W only if its last read had met a new version, so a new version
after an unchanged one took two round trips. Asking W unless the client wrote the last version adds 2% to the
requests with four readers, and lowers their mean from 4.5 to 4.1 ms. With fewer than ten racks W exceeds
R + 1, so a reader sends 8 or 9 requests, and a writer's first read of another client's version takes two
round trips.

**The spare share was removed later.** Where the servers' CPU is the limit, its requests cost more than the stalls that it
hides: see [the real machines](separate-machines.md#finding-the-cause-of-the-tail). Commit `722b6ad` has it. The hedge moved
to 1.5 round trips, and a writer that has signed nothing for a second asks W shares.

## Wrong guesses

- Shared rounds looked free of risk. A leader that its caller stopped polling, without dropping it, kept its
  round open, and every later read waited a second for it. A follower that gives up now closes the round.
- The randomized simulation rarely had three reads in flight in one client, so its first 3,000 passing seeds said
  little about followers. It now issues bursts of four reads, and 15,000 seeds passed with them.
- A spare root alone barely moved the p99: half of the stalls hit a share that was asked for blocks.
