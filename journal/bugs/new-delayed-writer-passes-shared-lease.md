# A delayed writer committed under a shared lease

**Found by** a review of the [fences](28-shared-lease-changes.md).

**Symptom.** Below ten racks, a writer received its acceptances over a second late. A reader had taken a shared lease meanwhile, and the bytes changed under it.

**Cause.** Only a writer could finish a classic proposal. So a holder without the key or without W grants waited a second, and then assumed that the writer was dead.

**Fix.** Servers recover a classic proposal too, when a lease asks for its version. Both kinds already had [one decision rule](35-classic-proposal.md). The lease then includes the write.

**What failed.** Refusing the lease without that recovery would have lasted until the file's next write.

**Cost.** While fewer than W servers run and fewer than R of them lack an unfinished write, a shared lease fails as unavailable. Plain reads continue.
The writer may have its decision, so no rule can grant that lease. A certified root may now have a classic write id, which earlier releases reject.

**Test.** `classic_write_with_delayed_acceptances_does_not_apply_under_a_readers_lease` and `shared_lease_is_unavailable_while_a_classic_proposal_may_still_commit`
in `lease_continuity::fences`. The model's coordinators now recover every kind of proposal.

**Still open.** A model tester found that the cost also applies with exactly W servers where F exceeds W. Four of eight hold a 5-of-10 file's proposal, which is too few to recover it, and
four lack it, which is fewer than R. A lease without the key then fails. The same answers arise if the two silent servers and two liars have accepted it too, and its live writer can
still confirm it. Fences on confirmations might end that case, and were not built. `classic_proposal_on_fewer_than_k_shares_does_not_block_a_readers_lease` is the expected failure.
