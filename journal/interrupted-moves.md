# Moves that stop half way

Three outages of 0.1.0 had one shape: a placement was decided, which cannot be undone, and then its handover could not end.

## Two racks fail during a drain

On 4, 6 or 9 racks, up to 9 of 200 files were unreadable until the racks returned. The survivors had installed the new
placement, so they refused the old epoch. They numbered 4, 6 or 7, and a handover needs 9, 8 or 8.

| Option | Verdict |
|---|---|
| Keep serving reads in the old epoch until the handover ends | The W installations are what stops stale reads once the new epoch writes. It would need a second round before any write, in every move |
| Let the manager roll the move back | A decision needs W members, which are not there |
| Hand over with R reports | The other N - R members, with liars, are a read quorum of the old epoch. They would miss the new epoch's writes |
| Let continuing members answer reads of the new epoch at once | On 4 racks only 3 of the 4 survivors continue, and R is 4 |
| **Answer reads after R reports, and vote after W** | Chosen. No stored format changes, and a healthy move sends no further message |

The handover's W had hidden two requirements: R reports to learn the state, and W installations to end the old epoch's
reads. Only a write needs the second. [docs/moves.md](../docs/moves.md) has the rule and its argument.

Our first draft let such a share answer `Commit` normally, since it only records a root that is already decided. That is
unsafe. With two moved shares of ten, 8 commits in the new epoch include only 6 old members. A writer would acknowledge its
root, while the other 4 old members and a liar still formed a read quorum without it. The same count leaks through a read's
"durable" flag, from which a client marks a root as final. Hence the separate refusal, and the cleared flag.

Three more cases appeared only when we listed the survivors of each layout:

- The former member may have been released before the last joiner finished. On 4 racks that leaves 3 reports of either
  placement. Over f voters of the new one are enough, and two racks always leave that many of W.
- A joining share did not catch up, so the target's copy could be stale where it was the k-th holder.
- A move from 9 racks to 10 lands in a placement that forbids the reduced write-back.

## A dead writer

A proposal on 5 of 10 shares, with two holders down and one silent, leaves 2 holders and 5 non-holders. For a classic
proposal that neither supplies k blocks nor excludes it, so the handover waited and 9 to 20 of 100 files were unreadable.
Five non-holders exclude a fast proposal. Classic ones remain in mixed grids, and one liar can cause them by claiming wire
version 1. The same read access covers those, because readers ignore a classic proposal.

## Managed seed 7111

The trace on 0.1.0 confirmed the earlier suspicion:

| Time | Event |
|---|---|
| 3.4 s | Manager A's three targets finish copying shares 0, 1 and 6 |
| 5.1 s | Manager B asks the same servers for shares 9, 0 and 6, and is refused during A's 4 s claim |
| 5.5 s | Five members accept A's candidate, of the seven that it needs |
| 7.7 s | The claims have expired. B's requests restart all three copies, with new incarnations |
| 15.5 s | A's candidate is completed, as Paxos demands. It names three copies that no longer exist, and W is 8 |

We had assumed that a fix must keep a target from restarting once a candidate names it. A target cannot know that in time: a
paused manager may propose at any later moment, so it would need a durable reservation and a way to cancel one. But an
incarnation only has to prove that no vote was lost, and a target has cast none. So the restarted copy keeps its whole
control record. If the decided placement names it under another index, it starts again as that share and catches up. The
former member keeps its data until then.

The sibling was expiry. A target was removed after an hour without requests, even if an accepted candidate named it and only
the managers were down. It now stays.

## Rollbacks during a move

Two kinds of old-disk seed had been recorded as limits.

In managed seed 514 the file never healed: three members had missed the move, and four were rolled back to before it. The
sync rule counted only members that had voted in the new epoch, and fewer than R remained. That restriction came from the
takeover, where it is needed. A sync only has to meet every write quorum of its own epoch, and any R intact members do.

In seed 155 a version was decided, its root reached no surviving server, and old disks left two holders among those that
answered. The old disks skipped the proposal, voted, and later helped to exclude it. On fewer than ten racks, that state has
fewer than W members, so the vote was useless; such a share now only answers reads. On ten racks it is indistinguishable from a
power loss after a writer reached two servers, where writes must go on. That case remains a limit.

## The machines

Handover, sync and release were async functions that the model checker had to copy. They are now three machines with one set
of events and actions, and one driver of 170 lines. We first planned to pass the share's report in and adoption actions out.
The order of adoption (placement, register, root, promises, and only then counting the report) would then have been each
driver's to get right, so each event comes with the share's host instead.
