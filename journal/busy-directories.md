# Many writers of one directory

## The problem

One mount created 164 files a second in a directory, 100 mounts 12, and 300 mounts 9, with waits of 36 s and 2,000 requests for each file. Every writer raced for the next version, and each loser
preempted the winner's ballot just to learn that it had lost. A farm needs 300 creations a second, and 100 frames published by rename from 500 clients at 2 ms.

## Floors

A creation was two changes of the directory, and a frame three. A round to ten servers takes about 3.5 ms at a 2 ms round trip. Only the last design was built; the others are computed.

| Design | Limit at 2 ms | Why not |
|---|---|---|
| Turns, as lease waiters take | A turn is a notice, a promise, 2 or 3 levels of pages, a proposal and a release: 5 or 6 rounds, so about 50 changes or 17 frames a second | A sixth of the target |
| Split by name hash, with turns in each part | 50 changes a second for each part | A rename between parts is a transaction of 8 rounds and 6 changes, so it needs 16 parts or more. Listings, `rmdir` and snapshots would span files |
| A committer runs the waiters' operations | 64 changes for each one or two rounds: 9,000 a second | Every operation and transaction step needs a wire form, and a second implementation of its errors |
| A committer applies the waiters' read and write sets | The same | Chosen. Each waiter must read its own pages, which a mount's lookup has just done |

Every change already was a function of a tree, and every key passes through `find_leaf`. Recording the keys there made creations, renames, trash and intents forwardable without touching them.
[The manual](../docs/directory-internals.md#many-writers) has the steps. No quorum or lease rule changed, so the model did not either.

## Exactly once through untrusted relays

- A committer can die between its commit and its answer, so the outcome must be in the directory. Receipts are keyed by version, which adds one page to a commit. Keyed by id they would add one for each change.
- **Rejections need receipts too.** Otherwise a server replays a rejected "create f" after `f` has been removed again, and a change that was reported as failed is applied.
- "You are elected" may be a lie from a server that has also forwarded the message. So an elected writer commits its own sealed request through the receipts, never its original batch.
- The server replies at once, and answers come as notices. A held reply would count as the server's latency, and move reads away from it.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A server elects the first submitter | That is the first *loser*. A writer at 100 ms was elected and lost every race to a near one, which never learned of it. The existing starvation test failed | Elect the recent proposer |
| Losers of the first race keep asking for a ballot | A simulated frame took 113 requests with 10 writers and 294 with 100, all starting at once | A conditional edit gives up once its base is replaced. With the row above, under 200 |
| Requests expire only by version | A tester's paused committer applied a dead lock holder's `unlink` 20 s later, after the next holder's save | A deadline of 4 s in grid time. [Servers enforce it](bugs/new-late-proposals.md), because a pause can follow the plan |
| A committer stays while several clients write | An idle one at 100 ms held three local mounts at 315 ms a creation | It resigns 10 s after its own last change. A busy distant one still slows them |

## Results

The [manual](../docs/directory-internals.md#cost) has the rates on an idle machine. On a busy one, this change by itself took 100 library clients from 14 files a second and 2,047 requests each to 407 and 77.
[Spare files](file-creation.md) then made that 62 requests. Those are single runs. With 300 mounts, the longest wait is 2.4 to 3.7 s; the likely cause is the first race, before any election.

## Costs

- A forwarded change takes about seven round trips instead of one. A writer alone is unaffected.
- In an outage, a submitted change is indeterminate, where one that had no promise yet was refused.
- A directory keeps the receipts of up to 4,096 busy versions, 17 bytes for each and 9 for each change, until it is busy again.
- A change that reads a range of names still races, and waits 2 s for a turn. No routine creation or rename does.
- A busy directory grants no cache lease, so a creation through a mount still makes 52 `read_head` requests of its 143. Linux asks for the directory's attributes at each permission check.
- A server that elects every writer makes those who use it race until they have lost twice and move on.

## Under faults

The file system simulation's five clients forwarded changes only by chance, and nothing counted that. Its seeds from 2000000000 on wait for a submission in each round. Within 12 ms they
kill, pause or cut off the last committer or the submitter. A test requires that such changes and faults occur. The model has no forwarding, since a committer is an ordinary conditional writer.

Four of the first 400 such seeds failed, with 10,195 forwarded changes and 348 aimed faults among the others. The checker was wrong each time. In three, a purge's claim was indeterminate after an outage, and the history recorded it as done.
In one, the search did not try a killed client's purge to explain a stale link. All four passed after those corrections, on the same schedules, and so did 200 new seeds.
