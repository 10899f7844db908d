# 343: A dead write on one or two servers blocks a snapshot read beside two stopped racks (open)

**Found by** a model tester of the core, as undiagnosed read failures in a sweep of dying writers on ten racks.

**Symptom.** A writer died before the snapshot, and one or two running members hold its proposal. While two racks are down, `get --snapshot` with a read capability exits with 4.
In a second sweep, all 10 failures among 192 reads were these. Reads with the write capability worked, and so did all reads once the racks had returned.

**Cause.** The holders and the two silent members exceed [U = 2](../../docs/snapshot-fences.md#reading), and fewer than k holders cannot supply a recovery. It is the cost of [bug 112](112-snapshot-changes-after-a-read.md)'s fix, like [bug 210](210-idle-snapshot-file-is-unreadable.md).

| Option | Why not |
|---|---|
| Fence with up to four possible holders | Six claims would then have to be refused, but an acknowledged write that two liars deny shows only five |
| Harden the fences once R members have signed them | A reader that dies between those rounds leaves [the open form of bug 293](293-snapshot-fence-blocks-a-file.md#what-remains), with no liar and no race |
| Let a holder discard an unrepeated proposal, given R signed statements that their shares lack it and will never accept it | It blocks nothing, and is the next step. But the statement must outlast the snapshot, and a share that has discarded a proposal must not sign a fence. A mistake there loses an acknowledged write, so it was not built |
| Raise U to F - X = 3, and exempt a body only with six claims or a confirmation | It covers one holder, and not two. After the snapshot's deletion, a fast decision then needs only three honest signers, which W reports can miss. So a certificate would need eight reports, and three holders beside three stopped members would block the live file. This is an argument; it was not built |

A holder that has discarded its proposal needs four more rules, also by argument. Shares must refuse the unrepeated proposal after the snapshot's deletion, since its paused writer still counts the old acceptance.
A fence request must cancel each running inspection, which could otherwise exempt the body by the discarded claim. A rollback must not bring that claim back.
And two such holders leave only six signatures, so the read has no certificate, and two liars could imitate them.

**Remedy.** Start one of the servers, or read the file once with the write capability.

**Test.** `read_capability_reads_past_a_dead_write_beside_two_stopped_racks`, an expected failure.
