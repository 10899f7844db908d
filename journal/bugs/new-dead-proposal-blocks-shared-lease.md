# A dead writer's proposal blocked a reader's shared lease although W servers ran

**Found by** a model tester, after the fix for [delayed writers](new-delayed-writer-passes-shared-lease.md).

**Symptom.** A 5-of-10 file had two racks down, and a dead writer's proposal on four of the other eight servers. A shared lock with the read capability failed with `EIO`.

**Cause.** Four holders are too few to recover the proposal. The lease needed R = 5 fenced shares without it, because a fence stopped only acceptances. The two silent
servers and two liars might have accepted it too, and its writer could then still collect W confirmations.

**Fix.** A fence also stops confirmations. After a failed recovery, X fenced non-holders suffice, since they rule out F acceptances. The client then lowers the holders' fences with an
extension, and needs R replies without a later root, a confirmed change or a legacy one. W honest servers always have k holders or X non-holders.

**What failed.** Without the fence on confirmations, the delayed writer of the third test below committed under the lease.

**Cost.** Such a lock takes about 3 s, and is lost if a renewal is over 6 s late. The reply to an extension can have a higher fence version, in the same format.

**Test.** `classic_proposal_on_fewer_than_k_shares_does_not_block_a_readers_lease`, `write_quorum_grants_a_readers_lease_beside_any_dead_proposal` and
`delayed_confirmations_do_not_apply_a_write_under_a_readers_lease`. The lock model has confirmations, and the mutations `ConfirmationPassesFence` and `FenceIgnoresConfirmation`.
