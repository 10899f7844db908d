# A proposal that only liars held committed under an exclusive lease

**Found by** a review of [the exclusive holder's fence](22-fence-excluded-proposal.md).

**Symptom.** Two liars hid a dead writer's truncation from the next holder. The lease expired on one honest share that the holder could not reach. Two recoveries then emptied the file.

**Cause.** Only a share with the lease demanded over f holders before it accepted a recovered body. The other share accepted at once, and became the third holder.

**Fix.** A share also demands them if the recovery follows a later ballot than the proposal's. A holder commits no empty version only if every share has promised its ballot, and
that promise outlasts expiries, restarts and moves.

**What failed.** Nothing was built and dropped.

**Cost.** One more round trip between servers in such a recovery.

**Test.** The partitioned cases of `lease_continuity::proposal_that_only_liars_hold_does_not_apply_under_a_lease`.

**With k at most f.** A sync adopts a proposal from k holders, which can then all be liars. With 2-of-10, a restart spread the proposal and a recovery committed it under the lease.
The holder of such a file now always commits an empty version, which costs one write for each exclusive lease. Small grids of four to seven racks have such encodings by default.
The test is `proposal_that_liars_supply_to_a_sync_does_not_apply_under_an_exclusive_lease`.
