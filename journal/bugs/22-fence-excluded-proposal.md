# A dead writer's truncation applied under the next lock holder

**Found by** the model tester `protocol`.

**Symptom.** A truncation reached two servers, which then failed. A mount locked the file. After the servers returned, a read by another client emptied it.

**Cause.** The new holder committed no empty version if fewer than k shares could hold a proposal. But a truncation or deletion has no blocks, so a
reader's forced recovery can finish it from one share.

**Fix.** The holder fences unless every live share has reported and none knows a proposal. It also fences after it has finished an earlier proposal,
whose successor may be on a silent share. Against liars that hide a proposal, a share under a lease accepts a recovered body only if over f members hold it.

**What failed.** Only a fence at every acquisition would cover the liars' proposal when an honest share also lacks the lease. That would add a version and a sync to each
lock and each save of a mount on a healthy grid.

**Cost.** An acquisition waits for all ten promises instead of eight, for up to 50 ms. While a server is down it commits an empty version.

**Test.** `dead_truncation_on_unreachable_servers_does_not_apply_under_a_lease` and
`proposal_that_only_liars_hold_does_not_apply_under_a_lease` in `lease_continuity`, and the lock model's mutation `SilentSharesHoldNothing`.
