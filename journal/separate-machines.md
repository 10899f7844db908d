# What real machines showed

The figures that still hold are in [the results page](../docs/separate-machines.md). This entry has the
failures, and the question that is still open.

## The first repair test failed

We destroyed two racks of 40 servers every 50 s. After each round more files stayed degraded (2, 10, 19, 30),
until 20 of 101 had lost their write quorum. The managers logged targets that "did not finish their copy"
after 100 s and more.

We first suspected the target's copy: a version that expires while it waits for a permit, or a leaked
permit. The cause was that both managers ran with one credential, so each believed that it was alone and
repaired every file. They chose the same target for different share indexes, and each request replaced the
other's copy. A target now keeps its copy for 4 s after the last request for it. The repeated test still
shared the credential and passed. It differed in two ways: it waited for each repair instead of 50 s, and
had 200 files of 16 MiB instead of 100 of 64 MiB.

## Repair against foreground latency

| Rate, and size of a fetch | Load | Edit p99, healthy and during repair |
|---|---|---|
| 32 MiB/s, 1 MiB | 30% | One client machine saw 360 ms over the whole run |
| 8 MiB/s, 256 KiB | 30% | 15 and 57 ms |
| 2 MiB/s, 256 KiB | 100% | 22 and 69 ms |

None meets the aim of 2x. In the last run 67 of 96 moves ended within two seconds, so the handovers may cost
as much as the copies; we did not separate the two. The default is 8 MiB/s because 2 MiB/s did not reach the
aim either and takes four times as long. A rate that follows foreground latency is untried.

## Read variants

On 40 servers at the studio's load, 12 s each, in this order:

| Variant | Read p90 | Read p99 | Edit p99 | Requests | Received |
|---|---|---|---|---|---|
| None | 10.0 | 15.9 | 17.9 | 534,000 | 2.2 GiB |
| One spare share | 6.0 | 14.9 | 20.7 | 576,000 | 2.5 GiB |
| Hedge at 1.5 times the median round trip, not 3 | 7.2 | 10.5 | 16.0 | 534,000 | 2.3 GiB |
| Commit to W servers first | 7.9 | 14.3 | 22.5 | 506,000 | 2.2 GiB |
| Cache behind a freshness round | 8.1 | 14.6 | 17.2 | 527,000 | 1.4 GiB |
| None, again | 8.3 | 14.3 | 16.1 | 528,000 | 2.2 GiB |

The simulator favoured the spare share, which is the default with a hedge at twice the median. Here the
earlier hedge alone had the best p99 and cost no requests. Where the machines' CPU is the limit, the spare
share's 8% more requests may not pay; that needs a longer comparison.

## Open: 150 servers are five times worse than 40

At the same load for each server, healthy edit p99 was 108 ms on 150 servers and 16 to 22 ms on 40. Bare TCP
was also two to three times worse there, and the load was more uneven, but neither explains all of it.

Later runs on the same 150 machines, after repair and ten minutes of rebalancing and with only the small
files in use, were worse again: edit p50 of 60 to 209 ms, with the build before the spare share and paced
checkpoints as well as the one after. During one of them:

| Probe | Median machine | 90th percentile machine |
|---|---|---|
| CPU busy | 66% | 99% |
| `fdatasync` p50 and p99 | 1.0 and 15 ms | 1.3 and 40 ms |
| Lateness of a timer, p90 | 0.6 ms | 20 ms |
| Bare TCP edit p50 and p99 | 6.6 and 20 ms | 7.7 and 30 ms |

Truckee's edit p50 was 104 ms in that run, against 6.6 ms for bare TCP to random servers. Our guess, not yet
tested, is that rebalancing by bytes moved the small, busy shares off the servers that hold a 400 MB share,
and so put most of each file on saturated machines. If so, placement needs to consider load, or the test needs
files of more even size.

At four times the load, clients received 52 GiB for 12 GiB of verified data. The hedge delay is capped at
500 ms, so once queues are longer than that, every read asks every share for data. Hedges need a budget.

We did not go to 600 machines with these two unexplained.
