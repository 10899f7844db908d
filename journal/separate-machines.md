# What real machines showed

The figures that still hold are in [the results page](../docs/separate-machines.md). This entry has the
failures and the wrong guesses, in the order in which we met them.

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

## 150 servers were five times worse than 40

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

## Finding the cause of the tail

We first varied the client on 40 servers at the studio's load. Each row adds one change to the one before, for 14 s, and
counts the four-core client machines:

| Change | Edit p99 | Read p99 | Kept |
|---|---|---|---|
| None | 31.2 | 14.8 | |
| No spare share, and a hedge at 1.5 median round trips | 24.8 | 14.5 | Yes: 7% fewer requests, and machines 60% busy instead of 66% |
| Servers a fifth slower than the median are asked last | 23.3 | 13.8 | Yes, though the gain is within the noise |
| CUBIC instead of BBR, suspecting pacing | 24.8 | 14.6 | No |
| No slow start after idle | 24.6 | 15.1 | No |
| The data on the virtual disk itself, not on a loop device | 18.4 | 11.3 | In the test, except for power loss |

One-core client machines in the same run had an edit p99 of 47 to 250 ms, with 15 to 33% of their time stolen. That was the
first sign of a cap on CPU time.

On 150 servers the p99 was still 68 ms, also on clients that lost no time. Plotting the slow operations by time showed that
they were not spread out: every client had them in the same 0.4 s, every 2.05 s. A real-time thread on each server showed
the whole machine stopping at those moments.

| Guess | Test | Result |
|---|---|---|
| Rebalancing had concentrated busy shares | No rebalancing | It made needless moves, and was [fixed](scale.md), but the tail stayed |
| The allocator returns memory, and the kernel reports free pages to the host every 2 s | `MIMALLOC_PURGE_DELAY=-1` | No change, and 40 MiB more memory |
| Checkpoints of all servers coincide | Sampled the machines with `perf` | The gaps begin in idle time or the tunnel, and end on multiples of 100 ms |
| The host caps CPU time | Bare TCP at 1.5 times the load, no Truckee process | The same bursts |

We do not know what the host does every 2 s. The first 3 to 7 s of a load are free of stops, so short runs flatter the
result. What would help is less work for each operation on the server's machine, of which the server process is a third.
The untried candidates are a verified cache in the client (about half of the bytes are read replies, but the test's small
files would flatter it) and commits to only W + 1 shares (a tenth of the syncs).

## Overload

A hedge budget alone did not stop the collapse. With it, 150 servers at four times the load made nine log syncs a second
each instead of 400, and the run did not end in its 35 s. Clients had up to 1,024 reads in flight, so a round trip took
seconds, every reply came too late, and each file's one proposal waited behind all of them. That build also searched the
whole grid for a new placement after any slow round.

A client now keeps four reads of a file in flight while the median round trip is over 400 ms. On 40 servers at four times
the load, with only that switched:

| | Log syncs a second | Client memory | Result |
|---|---|---|---|
| Without | 116 | 207 MiB | No report within 25 s of the end of the load |
| With | 286 | 98 MiB | 12,400 operations a second, above the closed loop's 10,700 because edits merge |

A fixed limit was rejected: 3,000 clients times the 64 reads that a block device needs is still five seconds of queue.
A waiting read gives up after half its timeout, because in a queue that waits to the end every admitted read is about to
expire.

## Repair at 600 servers

Spreading the moves' starts removed the burst of handovers, and the p99 stayed at 59 ms for the first minute of repair. It
then rose as copies of 1 GiB files accumulated: each adds 24 MB/s to a target whose foreground traffic is 9 MB/s. A busy
target now copies at a quarter of the rate, and on 150 servers repair then no longer showed in the p99. The 600 machines
were not run again. Deriving the rate from the fetches' latency was not tried, since prefetching hides that latency.

## A file that a move made unreadable

One run created its files in the second in which the servers started. One file got only seven shares, and two racing
writers left a proposal that those seven could neither rebuild nor discard. That blocks writes, as the design says. But the
manager then refilled the other three shares, the handover waited for the same decision, and reads failed too. No data was
lost. The simulation had not flagged this, because its operator marks the absent servers lost.

The manager now applies the takeover rule before a move, and leaves such a file in place. Refusing every creation with
fewer than R + k - 1 shares would remove the cause, but a grid of ten servers with three down could then create nothing;
a creator tries for a second instead. A proposal that is abandoned between the manager's check and the installation can
still block a handover until the operator acts.

## Power loss, repeated

The log format and the write path had changed since the first power-loss run, so we ran it again. In the first attempt only
5 of 40 servers restarted. The test had copied `server.toml` and the roster onto the data disk without a sync, and the cut
emptied them. In the second attempt we synced them on all servers but one: that one failed with "missing field `authority`",
and the other 39 restarted after each of three cuts of the whole grid. Nothing acknowledged was lost.
