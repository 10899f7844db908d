# The deterministic simulation

`testing/testkit` runs the production client, server, framing and store on one thread, with tokio's paused
clock, a seeded network and memory disks. Only TLS and the file system are replaced.

    cargo run -p truckee-testkit --bin truckee-simulate -- --first 0 --count 1000000
    cargo run -p truckee-testkit --bin truckee-simulate -- --first SEED --log debug

A seed replays only on the same commit, so each bug that a seed finds becomes a scenario in
`tests/scenarios/regressions.rs`.

## Killing a process inside one runtime

Production code calls `tokio::spawn`, and stable tokio cannot list the tasks of one owner. One runtime for
each process would make a kill exact, but every test would then need a scheduler that steps the runtimes.
We kept one runtime and fenced the effects instead: a kill aborts the tasks that the test kit started, and
the streams and disk of that process refuse everything afterwards. A client can die inside any stream write,
and a disk can stop after any operation. The cost is that a paused client's spawned tasks still see their
timers fire, although they cannot send or receive.

All processes share one clock. The product compares no timestamps between machines, so skew can only make
a timeout or an expiry early or late. Seeds therefore vary client timeouts (60 ms to 20 s), retention (0 to
2 s), the staging timeout and the pin quota, and pause processes for up to 100 s, which outlasts a pin.

## Random faults alone were too weak

The first version drew independent faults, and passed 20,000 seeds. To learn what that was worth, we put
unsafe variants into the production code one at a time, in a scratch build. Several passed. `W - 1` and
`R - 1` failed at their first seed only because the checker was told of an outage.

Two additions closed most of the gap. The `MinimalQuorums` profile gives each short-lived client its own
bare write quorum with the liars in it, and cuts a writer off while one phase is in flight. After an
interrupted commit, three new readers read in turn; without them, a missing write-back failed 1 seed in 6,000.

| Unsafe variant | Failing seeds, first version, of 1,500 | Now |
|---|---|---|
| `W - 1` | 10 | 24 |
| `R - 1` | 7 | 22 |
| A reader skips the write-back | 0 | 23 |
| A takeover picks the lowest ballot | 2 | 9 |
| A takeover discards at `R - 1` non-holders | 0 | 12 |
| A takeover discards when blocks are missing | 0 | 2 |
| A takeover always discards | 41 | 71 |
| Equal ballots | 0 | 9 |
| A server replies before its sync | 15 | 19 |
| Accepting without raising `promised` | 0 | not rerun; 0 of 6,000 with `MinimalQuorums` |
| Accepting without the parent check | 0 | not rerun |
| Voting before the sync after a restart | 0 | not rerun |

The last column is of up to 3,000 seeds: on the loaded machine, most runs were cut off after 170 s. Seven
coarser variants each failed 8 or more of the first 200 seeds: acknowledging before the commit, `Unavailable`
after the proposal left, claiming a rival's root, ignoring promises, and no tree proof, root signature or
catch-up.

The three that pass are limits of this method. A promise precedes its proposal on the same connection, so a
server almost never meets the first case. The store repeats the version check of the second. The third is
safe while at most f disks are old, which is all that the seeds allow; a scenario restores six old disks.

## Demanding availability found the bugs

No seed has broken one of the four promises. All four bugs appeared only with the `Tolerable` profile, in which
only servers that the quorums can spare fail, and any unavailable operation fails the seed.

| Bug | Frequency | Fix |
|---|---|---|
| A pinned read of a deleted file failed as `Unavailable`, which tells the caller to try again | 3 of 5,000 seeds | It confirms the deletion and fails as `Deleted` |
| A lost connection dropped its share from a streamed write for good. With four racks, two resets failed an upload of any length | 3 of 150,000 seeds | The stager resends the step. Appends were already idempotent and unordered |
| One silent server used up a streamed write's wait for slow shares. Healthy shares were then dropped down to a bare write quorum, and the next fault failed the write | 1 of 125,000 seeds | Each share has its own allowance |
| A streamed write to a file that was deleted meanwhile failed as `Unavailable` | 2 of 125,000 seeds | It confirms the deletion and fails as `Deleted` |

One wrong guess was ours: that rot in a data file always heals in place. 73 of the first 3,000 seeds failed
on it. A restart that replays the log over a rotten hash tile marks the share lost, as the store documents.
Such a share may now be lost; without a restart it must still heal.

A server that restarts during a streamed write still loses its staging, and so leaves that write.

## Cost of a seed

The aim was 20 ms. The first version took 43 ms on one thread. A third of that was Ed25519, and no other
function was above 5%. We kept verification real, and drew the operation count from a skewed range of 6 to 70
instead of 10 to 50. A seed then took 30 ms of CPU, and takes 44 ms with the later profiles on a machine whose
32 Zen 5 cores were all oversubscribed.

Seeds 0 to about 275,000 have been run, in two parts on successive commits, with only the failures above. A
million need 8 to 12 core-hours, which the shared machine did not have.

## Figures from the scenarios

Counted at the simulated network and disks, for 3-of-10 on ten servers, without TLS and TCP overhead.

| Worst of 32 aligned 4 KiB edits on an open file | 64 MiB file | Sparse 60 GiB file |
|---|---|---|
| Network bytes, all nodes | 28,010 | 28,010 |
| Disk bytes before the acknowledgement, all servers | 35,840 | 35,840 |
| Disk bytes with a checkpoint for that edit alone | 276,910 | 276,910 |

The two are equal because the tree has a fixed height. A restarted server that had missed 1 or 64 scattered
4 KiB edits of an 8 MiB file received 30 kB or 564 kB; rebuilding its whole share would take over 9 MB.

## A million seeds

Seeds 0 to 999,999 ran on commit `d196f54`, on 200 machines, at about 35 ms each. None broke a promise. Twelve
failed a check of availability or of the harness:

| Seeds | Cause | Fix |
|---|---|---|
| 412933, 652968, 790981, 840181 | Connection resets made a creation's quorum impossible, and a silent server then held the attempt until the deadline | The attempt ends early |
| 36235, 367746 | One reset in a handshake marked a healthy server as down. The file was created without its share, so the liars became necessary | A probe is sent again, and a lost `Create` causes another attempt |
| 574738 | The same resets, with two full disks, made a creation fail as `DiskFull` | Full disks end it early only if they alone deny a quorum |
| 484195 | Starvation: after each backoff, a writer's ballot was below those that its rivals had used meanwhile | See below |
| 483991, 615249, 986321 | Harness: a store stops at its next disk job after a failed sync, which was just after the healing | An exit is judged by its error, at any time |
| 844693 | Harness: a file created in a partition had W shares and needed a former liar, from which the checking client was still backing off | A new client reads such files |

Our guess for the creation failures was that nothing completes a file with W shares. A manager does; the bug was
to settle for them while the other servers were healthy. Sending `Create` again would be simpler than a new key, but
a late copy could give a wiped server its vote back.

A second million, on commit `df939fa`, took 27 minutes on 28 threads and broke no promise. One seed, 702691, failed a
creation: after resets its quorum depended on a silent liar, and the attempt waited out the timeout. Our first guess, that
a good attempt had been discarded for a worse one, was a real fault but not this one. Both are fixed.

## Starving writers

Writers made small edits back to back for 20 s on 12 seeds, with one server down, up to 30 ms of jitter and 20 ms
disks. A failure is an unavailable or indeterminate write, of about 1,700.

| Four racks | 4 writers: failures, p99, acknowledgements a second | 8 writers |
|---|---|---|
| The counter rises by 1 | 15, 7.0 s, 4.6 | 56, 7.4 s, 3.9 |
| Also stop once the writer's own version has a root | 6, 5.5 s, 4.5 | 53, 7.4 s, 4.0 |
| Also read the latest root after a backoff | 9, 6.2 s, 4.7 | 64, 7.2 s, 4.2 |
| Both, and the step grows by 1 | 0, 2.7 s, 4.4 | 1, 5.1 s, 3.6 |
| **Both, and the step doubles** | 0, 2.2 s, 4.1 | 0, 3.7 s, 3.4 |
| Both, and the step quadruples | 0, 1.9 s, 4.1 | 0, 3.7 s, 3.3 |
| Both, and only every second ballot backs off | 0, 2.1 s, 3.7 | 0, 4.9 s, 2.1 |
| The step doubles, without the read | 0, 2.3 s, 4.0 | 0, 4.0 s, 3.3 |

Fairness costs 11 to 14% of the throughput there, because a waiting writer now does preempt a busy one. With 1 ms
of jitter on ten racks it cost nothing: 57 a second for two writers, and 40 instead of 35 for eight.

## Which losses a fault explains

The first checks excused every share of a server that had been wiped or had any bit flipped in its state, and
skipped new files in every seed with rollbacks. The test kit now records which flipped bits the store has read, so
it needs no copy of the store's logic to tell a live tile from an unused slot.

| Fault | May cost |
|---|---|
| Wipe | The files whose creation began before it |
| Rollback | Those of them whose creation ended after the snapshot |
| A flip that was read, in a header | That share |
| The same in a tile's frame | That share, if the server started then or later |
| The same in the log's ring | The shares created before that start. This still includes released batches, which replay scans |
| The same in both superblocks | The store |

## Managed seeds

Nine of the first 5,000 seeds with managers failed. In the five that we traced, a member could never finish its
handover: after a release and some losses each placement had W - 1 voters, and W live servers, so the rule for lost
servers did not apply. The way out was to mark a healthy server lost. Members without votes now
[abstain](../docs/protocol.md#moving-shares).

We first also stopped the manager from naming abstainers in a failed recovery. That failed 8 of 5,000 seeds: with two
holders and five non-holders of a proposal, only marking a wiped server lost can settle it.

One seed moved four shares between a write's upload and its proposal. The new members had no staging, and the write
stayed indeterminate. The writer now fetches the records from their holders and stages them again. A streamed write
still fails if over N - W shares are released during its upload, or if R members lack its staging.

## A version that no read quorum met

About 285,000 more seeds, on commit `e91bb14`, broke no promise. Apart from a harness rule about starting on a full disk,
one failed: 1183180. A dead writer's last root was on four honest servers, which later dropped the version before it. Three
others had missed that version, and two liars denied both. The reader's quorum missed the four, so it chose the older
version, whose data only one honest server had. The four's refusals carried the newer root, but the retry ran a new round
with the same result. A reader now writes back the highest root that it has seen before it retries. Starting every round
from that root would also fix it, but a writer's own reads would then wait for its commit in flight.
100,000 further seeds passed.

## Judging one-round writes

A history shows an early acknowledgement only if a fault then loses the version. So the observer now keeps a ledger of the
votes that honest servers have sent, with thresholds computed apart from the product. Every confirmation, acknowledgement and
root must follow its quorum, under one ballot in one epoch. Liars count as having voted for everything, since a flipped bit in
a frame can answer a request that they never received.

The old liars would have been too weak here. They hid a proposal but kept its confirmation, which makes a report invalid
instead of misleading. They now attach only votes that match. They also sign recovery votes with their server's key, invent
leases, claim wire version 1, and coordinate recoveries of any proposal with real or padded certificates. A new fault kills a
writer at the instant of its acknowledgement, and may cut the servers' power with it. In 800 seeds that happened 381 times,
and 332 versions got a certified root.

| Unsafe variant | Failing seeds of 400 | Caught by |
|---|---|---|
| W acceptances decide a fast proposal | about 60 | The ledger |
| Exclusion ignores confirmations | 8 | The history: stale reads, and two winners of a version |
| A certificate's signatures are not verified | 1 | The ledger |

The unchanged code failed two of those 400, under tolerable faults. A client had died while acquiring a lease, and left it on
two honest servers. With two liars, writes then failed as unavailable for the lease's 12 s. A dead holder blocks them for as
long by design, and two refusals cannot be believed, so the new check was wrong. It now accepts a failure in which a reliable
server names a lease.

## Healing without an operator

The managed simulation used to undo all drains after the faults, and to mark servers lost for any file that was unhealthy
after 60 s. That could hide an outage such as [seed 7111](interrupted-moves.md#managed-seed-7111). Now every file must
become writable with the same managers and no roster change, while the liars go on lying if W can spare them. Then it must
reach N sound shares, none on a draining server. The operator recovers only a file that has lost over N - W shares. One
action remains before the second check: a restart of the managers, which clears the quarantines of the former liars.

Under tolerable faults it also withheld any drain that would raise W. Those drains now run. Reads must still all succeed. A
write may fail only if a placement of its own file has fewer than W reliable members, as four racks with two liars do.

Managed seed 920 failed with "no space" at the first write after the faults. A server reports a full disk until
its next checkpoint succeeds, which it tries once a second, and this check came 0.5 s after the disks were freed. The managed
simulation now allows the 6 s that the plain one always has.

## Two wrong assumptions of the harness

**Old-disk seed 2100037** read version 4 after version 5 was acknowledged. Seven servers had confirmed that fast write. Then
all disks halted during the publication of its root, and three holders restarted on undetected old disks. Two intact holders came
back, and two stayed down for 15 s. Two holders are fewer than k, so the old disks skipped the proposal: the third limit of
[rollbacks.md](../docs/rollbacks.md#limits). The planner should have avoided it, but it counted the two stopped servers as
running holders with the root, because the root had reached them. A stopped server now counts only with a synced root. If
there is none and fewer than k intact holders run, the planner rolls back f disks. No check changed. Paused or partitioned
holders still count as running, and a later fault can stop more, so a rare seed may still reach this limit.

**Seed 2350636** ended with a missing share that no fault explained. The share had never existed. `create_file` returned
with five of six shares, as it may when one server is slow. Installing a liar restarted the sixth server in the same instant,
which dropped its `Create` request. The client never resent that, and only a manager refilled the share. The harness assumed N
shares when `create_file` returns. Excusing a share that was never created would hide a client that skips a server. So the
faults started only once all N shares existed.

The client has since learned to repeat such a request. A plain copy could give a wiped server its vote back, so the repetition creates an
unsynced share. That equals a restart on a disk from just after the creation, which the sync rule already covers. So the faults start at once
again, and a share that was never created still fails the seed.

## Five failures in 203,280 seeds

Of 200,400 plain and 2,880 managed seeds on commit 1658d94, five failed. None reported a lost write or a wrong read. Two
were product faults, which are fixed and have their seeds as tests. The other three were wrong assumptions of the harness.

**Seed 3434008, a product fault, fixed.** Two servers stopped answering writes for good after their disks had been full for
19 ms. A direct write that fails is logged inline, and only then charged to the overlay. A checkpoint releases only what was
charged at its snapshot, and the snapshot clears the schedule. So direct writes that failed after a snapshot left the overlay
full with no checkpoint scheduled. Only a mutation would schedule one, and mutations wait for room in the overlay. A failed
direct write now schedules a checkpoint.

**Seed 3323334, a product fault, fixed.** A write failed as unavailable although seven servers had refused it with a lease.
Its first ballot stalled for 6.5 s, polling two servers, whose refusals alone are not credible. Its second ballot got seven refusals,
and began the 500 ms wait for a release. The deadline came first, and that path ignored the refusals. It now reports the lease,
unless a proposal of the write is undecided. The stall of the first ballot remains.

**Seeds 3052238 and 3271664, a harness fault.** Both report `ConditionIgnored` for a write of an exclusive handle
that skipped one version, 2 and 4 respectively. In both traces that client itself proposed the skipped version, with no changes,
while it decided the handle's write. A writer does so after a lease refusal or a full disk, to make the failure definite.
The workload expected it only of full disks, and dropped the condition in those plans. Doing so with leases too would loosen the
check. It now keeps the condition in every plan, and advances the base only over empty versions that the same client proposed.

**Managed seed 3460004, a documented product limit that the harness did not expect.** Two holders were marked lost, a
third was wiped, and a writer died during its proposal. That left exactly W voters, which could not decide the proposal.
The manager refuses to move such a file until the wiped holder is [marked lost](../docs/manager.md#recovery), and its log
named that holder for 400 s. The simulated operator recovers only files with fewer than W undamaged members, so it never acted.
The limit is real: two holders and five non-holders also result if the three absent servers and two liars accepted it. The operator now also acts
if the ledger shows an open classic proposal, and fewer than R + k - 1 members are undamaged.

## Three failures in 57,000 seeds

| Seed | Cause | Fix |
|---|---|---|
| 4023824 | Several writers waited for a lease. A liar, which alone had promised their ballots, preempted each with another's. Every new ballot restarted the 500 ms wait, until the write failed as unavailable | A preemption does not end that wait while over f shares still report the lease |
| 4052835 | Harness: a client with a 60 ms timeout got the documented `Contended` after halted disks | It counts as a refusal, and still fails a seed with tolerable faults |
| Unbounded 4503125 | [A fork report that two shares ignored](old-disks-past-the-bound.md) | One request carries both roots |

## Eight failures in 220,000 seeds

They ran on commit 8f1cf1e. None was a lost write or a wrong read, and all pass with the fixes applied to that commit.

| Seeds | Cause | Fix |
|---|---|---|
| 5104332, 5189903 | Most shares had dropped a version before its pin arrived. The pin succeeded on two honest shares and the liars, and its reads failed | After such a refusal a pin needs k + f shares, or the reader pins the newer version |
| 5174527 | A share remembered for 60 s that a proposal did not fit, although its disk had been freed | It also remembers the free bytes |
| 5187820 | A liar answered each new ballot by coordinating a recovery above it, before the writer could propose | The first preemption of each recovery promise gets 0.5 s. Giving that to every promise would let a writer without a quorum postpone recovery for ever |
| 5074498 | A deletion needs no current shares, but under a new lease its ballot had to propose an empty version, which does. It ended as indeterminate | That ballot waits for the lagging shares |
| 5169684 | Harness: the new check of exclusive writes believed a liar's forged empty root, and reported a wrong size | Only authentic roots count |
| 5195848 | Harness: the seventh holder had adopted the blocks in a sync, and showed them only in a promise | The ledger reads promises too, and counts the applied version instead of the latest |
| Unbounded 5511819 | Hash votes decided an unacknowledged version on five holders, and three of those were rolled back. It survives only f faults | The planner then rolls back f disks, and the limits list the case |

## Four failures in 221,000 seeds

All four pass with the fixes applied to the commit on which they failed.

| Seed | Cause | Fix |
|---|---|---|
| 6098252 | A write lost to a deletion that it had recovered beside lagging shares, and reported "no space" | It reports the deletion |
| Old-disk 6401788 | Two shares held a proposal's blocks and one its hashes. Three rolled-back shares counted k holders, and retried the fetch for ever | Once all members have answered, only holders of blocks count |
| 6145037 | Harness: a read waited for the last grant of a cache lease whose round preceded the outage | A read counts as leased if the lease is valid at its start or its end, still within one term |
| Unbounded 6510299 | Checker: it tried the hidden branch of a fork first, and reached its search limit | It tries the later winner first. The limit is unchanged |

## Three failures in 221,600 seeds

All three replay and pass with the fixes.

| Seed | Cause | Fix |
|---|---|---|
| 7063997 | Four shares had dropped a version and four pinned it. The fifth holder could only be a silent liar, for which the pin waited out the read's timeout | Once R shares have answered, a superseded version gets an eighth of the timeout |
| Unbounded 7511215 | One branch of a fork ended in a deletion. The other's shares applied it at once, which skipped the catch-up and its comparison of histories | A deletion that skips versions is recorded at once, and applied after that comparison. Comparing afterwards would raise the alarm too, but the data would be gone |
| Unbounded 7508779 | Harness: four old disks lost a classic root, with its other three holders down. That is a documented limit, but the watcher counted three holders of the proposal, which readers ignore | A classic version whose root W servers have synced needs a holder of that root |

## Totals of the last five runs

Each run used new seeds, on a commit with the fixes of the run before it.

| Seeds | Failed in the product | Failed in the harness or the checker |
|---|---|---|
| 57,000 | 2 | 1 |
| 220,000 | 5 | 3 |
| 221,616 | 2 | 2 |
| 221,616 | 2 | 1 |
| 221,616, on commit 6dc8cf8 | 0 | 0 |
| **About 942,000** | **11** | **7** |

The last run had 200,016 plain seeds, 4,800 managed ones, 4,800 with old disks and 12,000 with old disks past the bound.
The file system simulation passed 3,000 new seeds on commit 192a8c1.

## Nine failures in 200,000 seeds

This run was on commit f2c7366. Its model check found [one more bug](bugs/new-certified-root-lacked-corroboration.md).

| Seeds | Cause |
|---|---|
| 95000314 | [Lost servers lowered the bound on old disks](bugs/new-lost-servers-lowered-the-rollback-bound.md) |
| 94000023 | [A sync skipped a confirmed proposal](bugs/new-sync-skipped-a-confirmed-proposal.md) |
| 92089464, 92115907, 92158502 | [A dead client's fences](bugs/new-dead-clients-fences-left-a-write-indeterminate.md) |
| 92079030, 93001598 | [A liar blocks a shared holder's write](bugs/new-liar-blocks-a-shared-holders-write.md) |
| 92084041, 92159416 | Harness: both acknowledged a version of size 0 after hash votes. It has no blocks, but the ledger demanded W holders of blocks. For such a body it now demands W acceptors |

| Mode | First seed | Seeds | Failed |
|---|---|---|---|
| Plain | 92000000 | 185,000 | 6 |
| Managed | 93000000 | 3,000 | 1 |
| Old disks | 94000000 | 4,000 | 1 |
| Managed, with old disks | 95000000 | 2,000 | 1 |
| Old disks past the bound | 96000000 | 6,000 | 0 |

## The run after those fixes

Of 146,000 new seeds, 3 failed. Unless a row says otherwise, they ran on commit 995a60e. That precedes the last change to the sync, which
[stopped counting members without a share](bugs/new-lost-servers-lowered-the-rollback-bound.md).

| Mode | First seed | Seeds | Failed |
|---|---|---|---|
| Plain | 102000000 | 60,000 | 2 |
| Managed | 103000000 | 3,000 | 1 |
| Old disks | 104000000 | 4,000 | 0 |
| Managed, with old disks | 105000000 | 2,000 | 0 |
| Old disks past the bound | 106000000 | 6,000 | 0 |
| Plain, on commit c8671b8, with gaps | 1002000000 | 70,000 | 0 |
| Managed, with old disks, after the last change to the sync | 1005000000 | 1,000 | 0 |

| Seed | Cause |
|---|---|
| 102033716 | [A liar blocks a shared holder's write](bugs/new-liar-blocks-a-shared-holders-write.md) |
| 102057869 | [One leased share and a liar](bugs/new-one-leased-share-and-a-liar-fail-a-write.md) |
| 103001392 | Harness: it computed a new file's quorums from racks that had changed, and panicked. It then uses the placement's racks |

On commit 995a60e, 18 of the model's 18 families ran 100,000 seeds each, from 1,000,000. None violated safety. Three seeds violated progress:
one by [a certified root](bugs/new-certified-root-lacked-corroboration.md), and two by [a second move](bugs/new-second-move-outran-the-data.md).

After the last change to the sync, 55,000 more seeds ran on a release build of commit 8525d9a.

| Mode | First seed | Seeds | Failed |
|---|---|---|---|
| Plain | 112000000 | 50,000 | [112049229](bugs/new-unfinished-write-stays-undecided.md) |
| Managed | 113000000 | 1,000 | [113000085](bugs/82-wrong-command-outcomes.md) |
| Old disks | 114000000 | 4,000 | [114002522](bugs/72-old-disks-lose-a-rootless-write.md) |
