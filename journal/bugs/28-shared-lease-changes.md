# Bytes changed under a shared lease

**Found by** the model tester `protocol`.

**Symptom.** A write that raced with a shared acquisition, or that a dead writer had left, committed after the holder's first read. A lease that three
servers lacked let some writes through.

**Cause.** The acquisition only read the file, which excludes a proposal without ending it. A refused writer also repeated its own proposal under an
exempt ballot as soon as its first W reports failed to exclude it.

**Fix.** A share that grants a shared lease accepts no later change of the contents by another client, under any ballot or in a recovery. The holder needs R
such shares that hold no change, and otherwise has the proposal finished first. An exempt ballot waits for the reports that may exclude its candidate.

**What failed.** The first fix had the holder commit an empty version or force a recovery. A holder without the key could not end a proposal on shares that it
did not reach, and one with it changed the version needlessly. The lock model showed that an upgrade must not raise the fence, since it may fail.
The holder's own ballot passes its fence, so its takeover must not repeat a fenced proposal.

**Cost.** A reader that cannot exclude a fenced proposal waits until the lease ends. A dead acquirer's fence can delay a write for 12 s. A holder without
the key fails as unavailable if it has neither R non-holders nor enough shares for a recovery.

**Test.** `lease_continuity::fences`, the tests in `lease_continuity` that name a shared lease, the lock model's mutations `FenceIgnoresProposal` and
`RecoveryPassesFence`, and the simulation's check of the contents under each lease.

**Still open.** If three holders of a dead writer's proposal were unreachable at the acquisition, a restart of most servers spreads it, and reads fail until
the lease ends. `fenced_proposal_that_a_restart_has_spread_blocks_no_read` is the expected failure. Shares cannot take the holder's word that the proposal
is undecided, because a hostile reader could then hide an acknowledged write.

We made a sync skip a proposal that the share's fence excludes. The expected failure then passed, but `fence_on_old_disks_hides_no_acknowledged_write` read
the version before an acknowledged write. So the change was undone. The restarted servers have the same state in both tests:

| Execution | Three shares hold P, and seven have the lease, because | A read |
|---|---|---|
| A | The writer died before the lease | Must not return P while the lease lasts |
| B | The lease was released, eight shares accepted P, and seven restarted on undetected old disks | Must not return the parent |

Only the holder's renewals differ, and a hostile reader can send those in B too. A holder with the key could instead commit an empty version whenever k shares are silent.
That would add a version to every shared lock during such an outage, and was not built.

A [delayed writer](new-delayed-writer-passes-shared-lease.md) needed a further fix.
