# Old disks past the bound

Three seeds of `truckee-simulate --old-disks --unbounded --first SEED` failed at 1658d94. That mode allows no violation within
the [limits](../docs/rollbacks.md#limits), and requires an alarm for a fork past them.

| Seed | Failure | Fault | State |
|---|---|---|---|
| 3470084 | A server reports no fork | Product | Fixed |
| 3420009 | Stale read | Harness: it misses a documented limit | Fixed |
| 3460024 | Two writes win one version | Product limit that was not documented, and that the harness does not model | Raises the alarm |

## 3470084: a fork report needed a third root

Version 5 was forked, and version 9 deleted the file. After a second rollback, two shares reached version 9 without fetching
the history. A fork report is two `Commit` requests, and a share compared each only with its own roots. Instrumentation showed
15 comparisons on each of the two, all without a root of version 5. Their peers and the clients raised the alarm. They did not.

The first attempt compared the roots of consecutive `Commit` requests. Both shares then raised the alarm, and the seed failed
on a third server. It was stopped during every report, and then synced with forked peers whose latest root equalled its own.

That attempt was dropped. A share with a proven fork now refuses another server's `Inspect` with both roots, which the caller
verifies, so a sync delivers the proof. The seed is the regression test.

Seed 4503125 then showed the same for a fork with a certified root, which no sync delivers. A report is now one request with both roots,
and a share repeats an unproven one at each check.

## 3420009: two holders restart, and each sync receives one answer

The encoding is 2-of-7 with W = 5. Five servers accepted fast version 5, and its writer died at the acknowledgement, so no root
existed. Two holders restarted on undetected old disks, and the other three were down. At 5.236 s two of those three started together.
Each of the four waiting shares ended its sync round with five reports, only one of them from a holder: two had share 0's,
and two had share 6's. One holder is fewer than k, so all four skipped the proposal, and a read returned version 4.

That is the limit for a fast write without a durable root: N - W silent members, and fewer than k suppliers. `watch_bound` missed
it because it counts a restarted server as silent for exactly 500 ms. It saw no holder with three silent members, where no share
can sync, and then two holders, which suffice. It never saw one. A later rollback exceeded the bound, and reported the stale read.

| A reconnecting server counts as | Of 500 seeds, past the bound |
|---|---|
| Silent for 500 ms, as before | 202 |
| Either silent or answering | 276, which exempts too many runs |
| **Silent for each old disk until it has answered that one** | 205 |

## 3460024: old disks lose a promise

The encoding is 3-of-10 with W = 7.

1. Seven servers promised ballot 21, and six accepted its proposal of version 3. It was not decided.
2. Four of the seven, which is 2W - N, restarted on undetected old disks. The other three stopped.
3. The seven running servers promised ballot 13, then accepted and confirmed another version 3. It was acknowledged.
   The workload ended in that instant, and no server received its root.
4. The three returned with ballot 21. `Evidence::is_excluded` excludes a body if a higher ballot proposes another, because every
   higher ballot repeats a decided body. The lost promises invalidate that premise. This step is read from the code, the others from the trace.
5. With all ten servers running, a read returned version 2, and a new write won version 3 under ballot 27.

An acknowledged write was lost **without an alarm**: only one root of version 3 reached a server, so no fork can be proven.
The faults equal those of the 2W - N limit, but that described only writes from before the rollback. Here no holder lost the
write. The limits now list this case. `watch_bound` considered only versions decided before the rollback, and no promises, so it
judged the run to be within the bound.

No sync rule can prevent step 3, since no running server has a record of ballot 21. But a decided body and a higher ballot for another
cannot both exist within the bound, so step 4 can be detected.

| Option | Verdict |
|---|---|
| Take ballot counters from the clock | A writer that still has ballot 13 from before causes the same loss |
| Let a takeover or a read wait for all members if a higher ballot excludes a proposal | If three voters are silent, the next write erases the other four votes, and the evidence is gone for good |
| Ask the members before a share replaces its proposal | The same gap, and a round trip in every race |
| Raise the alarm if W members had accepted it | False alarms: W acceptances do not decide a fast proposal. The model finds one at its first seed (`AuditNeedsOnlyAcceptances`) |
| Take the writer's signed confirmation as proof | It shows only W acceptances, two of which may be lies |
| **Retain replaced votes durably, and audit them in the background** | Chosen |

The audit uses the protocol's own thresholds, F acceptances or W confirmations, so its soundness is the existing safety theorem. A single
writer never replaces a vote, so it pays nothing. A race costs each of the loser's acceptors two more control records and one request to each member.
The verdict is stored, because a later loss of one voter would otherwise clear the alarm.

Our first draft also audited the current vote, and repeated an open audit. On a busy file that never ends, since some decided proposal always lacks
its root. Only retained votes are audited now.

The overridden blocks are not retained: the store holds one proposal, and a second would cost space in every race. They survive if the alarm
precedes the next write, which it does about 2 s after the servers meet.

The harness now counts a lost promise as past the bound, which exempts 430 of 1,000 seeds in all. It then writes to each file, and demands the alarm
wherever its ledger shows an overridden decision with intact voters. Seven of those 1,000 seeds had one, so such silent losses were not rare past the bound.

### What no rule can detect

In 3420009 the old disks were voters of the hidden write. Take any execution in which fewer than F acceptances of a
rootless proposal survive, and no confirmation. Compare it with one in which the writer's requests reached only the surviving voters before it died. The two states are
identical, and the second has no fault but a dead writer, after which the file must stay writable. So only the writer's own root can reveal that loss.

A surviving confirmation proves W acceptances, but no decision. With up to N - W confirmers, two liars produce the same state. From R confirmers on, an alarm
is probably sound in one epoch. We did not prove that across moves, so R to W - 1 surviving confirmers raise none.

## The test's three fork alarms

After a change of the servers' first saves, the seeds 0 to 499 raised two alarms, and the test required three. No alarm was missing: a fork without one fails its seed. The count is that of forks, and
every change of the schedules redraws it. Those seeds gave 4 before the change and 2 after it, and the next 1,000 gave 4, with no failure. At a mean of 2 or 3, a build has fewer than three
in 42 to 68% of the draws. The test now adds 500 seeds at a time, under the same assertions, until three files have forked, and fails after 2,500.
