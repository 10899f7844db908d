# Old disks past the bound

Three seeds of `truckee-simulate --old-disks --unbounded --first SEED` failed at 1658d94. That mode allows no violation within
the [limits](../docs/rollbacks.md#limits), and requires an alarm for a fork past them. No check of the harness was changed.

| Seed | Failure | Fault | State |
|---|---|---|---|
| 3470084 | A server reports no fork | Product | Fixed |
| 3420009 | Stale read | Harness: it misses a documented limit | Still fails |
| 3460024 | Two writes win one version | Product limit that was not documented, and that the harness does not model | Documented, still fails |

## 3470084: a fork report needed a third root

Version 5 was forked, and version 9 deleted the file. After a second rollback, two shares reached version 9 without fetching
the history. A fork report is two `Commit` requests, and a share compared each only with its own roots. Instrumentation showed
15 comparisons on each of the two, all without a root of version 5. Their peers and the clients raised the alarm. They did not.

The first attempt compared the roots of consecutive `Commit` requests. Both shares then raised the alarm, and the seed failed
on a third server. It was stopped during every report, and then synced with forked peers whose latest root equalled its own.

That attempt was dropped. A share with a proven fork now refuses another server's `Inspect` with both roots, which the caller
verifies, so a sync delivers the proof. The seed is the regression test. A share that is already synced, and has no root of
the forked version, still ignores a report until it next inspects its peers.

## 3420009: two holders restart, and each sync receives one answer

The encoding is 2-of-7 with W = 5. Five servers accepted fast version 5, and its writer died at the acknowledgement, so no root
existed. Two holders restarted on undetected old disks, and the other three were down. At 5.236 s two of those three started together.
Each of the four waiting shares ended its sync round with five reports, only one of them from a holder: two had share 0's,
and two had share 6's. One holder is fewer than k, so all four skipped the proposal, and a read returned version 4.

That is the limit for a fast write without a durable root: N - W silent members, and fewer than k suppliers. `watch_bound` missed
it because it counts a restarted server as silent for exactly 500 ms. It saw no holder with three silent members, where no share
can sync, and then two holders, which suffice. It never saw one. A later rollback exceeded the bound, and reported the stale read.

The harness could treat each reconnecting server as either silent or answering. That exempts more runs from the freshness check,
so it was not done without review. The product could also repeat a round before it skips a proposal, which would make this
rarer without removing the limit. Neither was tried.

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
write. The limits now list this case. `watch_bound` considers only versions decided before the rollback, and no promises, so it
judges the run to be within the bound.

No sync rule can prevent step 3, since no running server has a record of ballot 21. Detection seems possible in step 4:
W confirmations of one body and a higher ballot for another cannot both exist within the bound. That needs a new kind of fork proof or
a change of the exclusion rule, and a model check. It is open.
