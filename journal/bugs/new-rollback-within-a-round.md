# A server that is rolled back within a round counts as a liar (open)

**Found by** the design of the [sync rule](../old-disks.md), and listed by an audit of the journal. It is beyond the fault model.

**Symptom.** A server accepts a proposal, is restored from an old disk, and syncs before that round has reached its peers. The writer still counts its vote. With f liars besides, an acknowledged write can be hidden.

**Attempt.** We let the model roll back a server whose reply a round counts. We then added boot vectors: servers that sync exchange the boots that they know, and a round cannot
count a reply together with one that knows a later boot of the same server. In the model that rule was a restriction of the schedule, and no change of the product's machines.

| Scenario | Seeds | Safety violations without vectors | With vectors |
|---|---|---|---|
| 1-of-3, one rollback | 20,000 | 434 | 0 |
| The `rollbacks` family | 10,000 | 10 | 0 |

So the rule works there. Among the R peers of a sync and the W voters of a round, an honest server either voted first, and reports the proposal, or synced first, and reports the boot.

**Why it is open.** The product's form is not built, and the model does not yet show that it stays available:

- Replies need the signed boots, under a feature level.
- Ending the round is not enough, since a liar can sign a new boot for every round. The round must discard that server's reply alone.
  The writer's, the recovery's, the lease's and the register's machines have already tallied it, and none can take a reply back.

**Restored memory.** Vectors do not help if the server is restored with its memory, because its boot stays the same. It then has the state of a server that was only paused, which must go on voting.
Only a peer can tell the two apart, so each vote would need an exchange with witnesses first, and a server without them could not vote. We did not build that.

**Tests.** The model's `rollback_within_a_round_hides_no_write` and `rollback_with_restored_memory_hides_no_write` are the expected failures. Both use 1-of-3 and one rollback.
