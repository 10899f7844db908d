# 121: A file in a snapshot changed, with one liar and two racks down

**Found by** a model tester of the protocol.

**Symptom.** A dead writer's proposal was on three servers. Two were down at the first read, and the third denied it. A later recovery finished it, and the second read differed.

**Cause.** The reader counted silent members as possible holders, but not the f that may lie. Its read also left no trace. So a later takeover that saw four claims in eight reports could not tell
two holders and two liars from an acknowledged write that two liars deny.

**Fix.** Unless all members answer without a stale proposal, the reader has the others log a [fence](../../docs/snapshot-fences.md). A fenced share refuses the stale body from any source, until it sees more claims than a finished read allows.

| Other option | Why not |
|---|---|
| Return a head only if all members answer | Every read capability fails on idle files while one server is down |
| That, with a durable record of such an answer from a sweep or a read | A snapshot that is created during an outage has no record, and each snapshot would need a visit to every file |
| Every share always needs over 2f claims for a stale body | A proposal on three or four members could be neither recovered nor read past, and a live writer that races a catalog could block its own file |
| Signed refusals, as a keyless decision of an empty version | It would also end bugs [210](210-idle-snapshot-file-is-unreadable.md) and [293](293-snapshot-fence-blocks-a-file.md), but needs ballots and certificates across moves. Not built |

**Failed attempts.** The model found each.

| Attempt | Failure |
|---|---|
| New and rolled-back shares assume a fence for every snapshot | Moves stalled beside lost servers, with no liar and no read: in about 30 of 20,000 runs, with a gap of the model. They now adopt what over f peers report |
| The fence is left out of a share's digest | A sync by digests then misses it |
| The fence request has no root | It fenced lagging members against the very version that the reader returned (`snapshots` seed 1644) |

**Cost.** A second round with a synced log record, for a file that has not been written since the snapshot, if a member is silent, late or holds a stale proposal, or if k is at most f.
Each share logs it once for each snapshot. A fence can delay the live file; that is bug 293. It needs feature level 1.

**Left** (argued). A new or rolled-back share that hears at most f fenced peers lacks the fence until a later sweep, and counts against f meanwhile. The model has not found a violation through that.
A reader also counts the holder of a newer proposal as a non-holder. Within one fence round, two liars could have a peer exempt the stale one that this member held before.

**Tests.** `snapshot_does_not_change_if_a_liar_hides_a_write`, the scenarios in `snapshots/fences.rs`, the mutation `SnapshotReadSetsNoFence`, and `snapshot_reads_agree_beside_liars_and_unfinished_writes`.
`fence_does_not_cover_the_version_that_the_snapshot_shows` failed at first, because the answer to a fence did not count toward the root's write-back although it follows a sync. It now does.
The simulation and the model now require all reads of a snapshot to agree, with liars too. The simulation lets the client commit its own empty version, and counts those reads.
