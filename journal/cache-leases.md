# Cache leases

## The problem

Every path call on a mount asked the root directory's servers, which limited a studio to about four calls a second for each artist. A
timeout would make answers stale. So a freshness round now stays valid while its shares hold other writers back.

## Choices

**The lease has no root of its own.** It stores only the highest version that its grants and the client's own proposals allow, and any
readable root at or above that is the latest. So one comparison gives the suspension during an own write, its end at the
acknowledgement, and the wait for a classic root's write-back. Any freshness round can carry the request, and the reader machine did not change.

**Recalls are pushed.** A long poll for each lease would double the requests, and a listing of 5,000 files on a small grid would exceed a
connection's 4,096 pending replies. The pool sends the release after it has told every subscriber. Looking the file up in the client
would have been unsafe, since a file handle can outlive its client.

**A blocked proposal waits 0.1 s on the server.** An immediate refusal would race the release with the writer's retry and resend the
records. Holding it for a whole term would put a 2 s sample into the writer's latency estimate. Neither was built.

**A promise recalls too,** so the releases arrive with the proposal.

**Further shares are asked in the background.** A round asks only R shares, so one liar that declines would otherwise deny most leases.

**A closed connection releases nothing.** A proxy can close the server's end while the holder still trusts its lease. Commands that run
once therefore take no lease.

## A rule that the design lacked

The design let continuing members vote at once after a move. That holds only if W does not fall. With four racks W is 9 and R is 4,
so a lease may have two honest grantors. After a move to ten racks W is 7, and the other members decide without them. Every member
now waits a term after such a move, and the model catches the variant without it.

Only acceptances wait. A promise decides nothing, and a confirmation needs W acceptances first.

## Checks

The model runs the real machines with two holders, eight versions, restarts and a move together. Its first scheduler delivered
messages uniformly, and missed one or two of 14 mutations in 20,000 runs. They need a release that is very late, or a whole move within
one lease. With partial broadcasts, a whole move as one step and a preference for new messages, the hardest fails at seed 5,534. The
search is random, not exhaustive, and omits rival bodies.

In the simulation, 30% of seeds use cache leases, and each holder reads at the end of every write. With a holder that ignores recalls, and a term of 5 s, 16 of
300 seeds fail.

The wait after a restart sends more proposals through a share's backlog. That showed that applying one from there read the disk on the
event loop, so a root now prefetches for it.

## Costs

| One 4 KiB write, in simulated time at a 10 ms round trip | Duration |
|---|---|
| No holder, a file that is being edited, or only the writer's own lease | 10 ms |
| One holder | 20 ms |
| 3,000 holders | 20 ms, with 3.5 MB of traffic in all |
| A writer without a ballot, with one holder | 20 ms, as with none |
| An unreachable holder, with a term of 1, 2 and 5 s | 1.07, 2.00 and 5.04 s |

The simulation charges no CPU time, so a real server adds that of up to 3,000 notices and releases. Ten real servers and two holders on a
busy machine gave medians of 10 ms for the first write and 7 ms for the next, of six each, and 2.01 s with a stopped holder.

A holder sends six requests for each 90% of a term. For 3,000 busy artists that computes to 2,000, 1,000 and 400 requests a second on each of the
root's servers at terms of 1, 2 and 5 s. A term of 5 s would use most of the 7 s timeout, and 1 s would nearly triple those servers' load, so it is 2 s.
