# The writer as a state machine, and the edit in one round

## The problem

The writer of 0.1.0 was three nested async loops: one for each version, ballot and round. Timers were local variables, six
call sites committed a root, and the model checker had its own copy of the rules. The one-round edit adds a second quorum, a
root that trails its acknowledgement, and heads that servers have certified. Each of these changes when an outcome may be
reported, which was decided in five places.

## What went into the machine

| Question | Options | Choice |
|---|---|---|
| Signing | An action and an event for each signature, or a trait | A trait. The first adds three waiting states that no fault can reach |
| The highest known root | An event, or a getter on the trait | A getter. A holder that has applied a proposal refuses to return its blocks, and must not then count as a non-holder. With an event, that safety rule would depend on the driver's order of delivery |
| Commit | A phase of the operation, or a part that runs beside it | Beside it. A phase would end the pipelining on small grids, where the next proposal commits the previous root, and so halve their rate of versions |
| Deadlines and the contention limit | Machine or driver | The driver, which sends `Abort`. The machine is safe under an abort in any state |

Writing down the assertion "a ballot signs one body for each version" showed that the old code could break it. After a failed
attempt to have W holders accept a dead writer's body again, it fetched the blocks under the same ballot, and could then find
the body excluded and propose its own. That needs more than f false holders. Now a proposal consumes its session, and the
fetch takes a new ballot.

## Counts

Simulated, on ten racks, for an aligned 4 KiB edit of an open file:

| State | Round trips before | Now | Syncs on a server | Requests with a reply |
|---|---|---|---|---|
| Healthy | 2 | 1 | 1 | 10 |
| Two racks down | 2 | 1 | 1 | 8 |
| Those and a silent server: the first edit | 2 | 5 | 2 | 14 |
| Its later edits | 2 | 2 | 2 | 14 |
| A server of release 0.1 among the ten | 2 | 2 | 2 | 20 |
| Part of a segment that was just read or written | 3 | 1 | 1 | 10 |

The design said to confirm after a hedge delay. That delay is three round trips, so a silent server would have made every edit
cost five until its connection timed out. The pool already knows for how long a server has been silent, so the driver reports
such a share as delayed when the proposal leaves, and the writer confirms as soon as it has W acceptances.

## What the trailing root broke

For 2 ms after an acknowledgement, the servers hold a proposal and no root. We expected only readers to notice.

- **Backoff.** A preempted writer read the latest version to see its rivals' progress. A read now waits for a pending proposal,
  so two rivals with split votes would both have waited a second for the servers' recovery. They now ask only for roots.
- **The next writer.** Its promises show the proposal on all ten servers, and the root arrives while it proposes the body again.
  It keeps its ballot in that case, and it counts a share that holds the head's body as ready. A lease's release sends the root first.
- **Exit.** A program that returns from `main` after a write would never send its root. Commands call `flush_requests`. For
  other programs, dropping the file queues the root, and a connection writes its queue once more when the runtime shuts down.

## The segment cache

Entries are valid for one tree root, so no clock or message invalidates them. An edit on an outdated head loses its version
anyway, and its retry finds another tree root. The client's own write adds its changed ranges on top of the older entries, which
keeps the rest of a large read valid. A map with one entry for each segment would cost a 1 MiB read 256 insertions; a queue of
runs costs it one, and no copy. Written bytes are copied, since a slice would keep the caller's buffer alive.

## A false alarm

The first run of 5,000 seeds reported a fork in seed 1461. A trace of the machine's events showed six lying servers, four more
than the encoding tolerates. The client was right to report the fork, and the harness had never met that error.
