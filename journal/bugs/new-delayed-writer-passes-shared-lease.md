# A delayed writer committed under a shared lease

**Found by** a review of the [fences](28-shared-lease-changes.md).

**Symptom.** Below ten racks, a writer received its acceptances over a second late. A reader had taken a shared lease meanwhile, and the bytes changed under it.

**Cause.** Only a writer could finish a classic proposal. So a holder without the key or without W grants waited a second, and then assumed that the writer was dead.

**Fix.** Servers recover a classic proposal too, when a lease asks for its version. Both kinds already had [one decision rule](35-classic-proposal.md). The lease then includes the write.

**What failed.** Refusing the lease without that recovery would have lasted until the file's next write.

**Cost.** While fewer than W servers run and fewer than X of them lack an unfinished write, a shared lease fails as unavailable. Plain reads continue.
The writer may have its decision, so no rule can grant that lease. A certified root may now have a classic write id, which earlier releases reject.

**Test.** `classic_write_with_delayed_acceptances_does_not_apply_under_a_readers_lease` and `shared_lease_is_unavailable_while_a_classic_proposal_may_still_commit`
in `lease_continuity::fences`. The model's coordinators now recover every kind of proposal.

**Still open.** That cost is the expected failure `dead_writer_blocks_no_shared_lease_on_five_racks_without_two`. The rule before this fix granted that lease, and had the symptom above.
The cost also applied [with W servers](new-dead-proposal-blocks-shared-lease.md).
