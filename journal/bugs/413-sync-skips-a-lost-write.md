# 413. A sync skipped an acknowledged write of which fewer than k copies remained

**Found by** the long model check, in 4 of 100,000 seeds of `rollbacks`: 7000039475, 7000041120, 7000043115 and 7000052824, and in 7000004873 and 7000053278 of `audits`. No real run has shown it. The model of 60109dc also violates `Freshness` in 3 seeds of that range, which were not examined.

**Symptom.** Seven servers had confirmed a write that had no root yet. Two of them lied, and three were rolled back, detectably. A rolled-back share then voted without the write, so a read could return the older version without an error.

**Cause.** The sync skips a proposal that cannot get k suppliers, since waiting could not restore it. The model excluded that state once all members had answered, and the fix of [bug 224](224-restart-blocks-an-archive.md) had extended the rule to silent members.

**Fix.** The sync does not skip a confirmed proposal for which readers wait. A takeover already had that rule. A reviewer found that a first version blocked files beside [hash votes](../../docs/full-disks.md#hash-votes), where readers exclude such a proposal, so those are exempt. The file is then unavailable, and `salvage` reads its last complete version.

**Options.** Widening the model's exclusion would have matched the documented bound, which needs k intact copies. But the state shows a loss, and an error is better than an old answer.

**What remains.** A write that F acceptances have decided has no confirmation, and looks like a dead writer's once seven of its nine holders lie or are rolled back. A liar can also claim a hash vote. Both are past [the bound](../../docs/rollbacks.md#limits).

**Cost.** Such a file needs `salvage`, where it used to go back by one write. That takes five faulty servers of its ten.

**Test.** `share_does_not_vote_after_the_loss_of_a_confirmed_write`. The model's seeds 7000035000 to 7000089999 pass.
