# Adopted hashes blocked a file once a holder of the blocks was lost

**Found by** the model check of [hash votes](../hash-votes.md#a-wrong-guess), and raised again by a model auditor of the journal. No real run has shown it.

**Symptom.** Three shares had a dead writer's proposal, and three full ones adopted its hashes. One of the first three was then marked lost. Takeovers and handovers waited for good.

**Cause.** Five holders are too many to exclude, and two too few to fetch. The takeover's last rule did not apply, because a decision by hash votes has only k + f copies, which one lost server and two liars reduce to two.

**Fix.** Such a decision now always has W confirmations, which every handover carries along. Without a confirmation or a hash vote among the reports, only votes with blocks can have decided the body,
so the last rule applies. The next write or the lost server's replacement ends the block.

**Cost.** One more round in a takeover that eight shares finish with hash votes.

**What remains.** With a confirmation, k + f shares had the blocks and a reader may have returned the version. Fewer than k holders are then a loss, and the file needs `salvage`.

**Test.** `adopted_hashes_do_not_block_a_takeover_beside_a_lost_holder`. The model's `full-disks`, `truncations` and `withdrawals` check the rule's safety.
