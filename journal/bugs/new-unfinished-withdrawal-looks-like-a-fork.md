# Liars could report an unfinished withdrawal as a fork

**Found by** a review of the [withdrawal rule](34-full-disks.md).

**Symptom.** Two disks are full, and two liars refuse a proposal, so its writer withdraws it. A liar shows the empty version's proposal only to the next
writer, whose write succeeds. Every operation then fails with `forked`, permanently.

**Cause.** That proposal excluded the withdrawn one, and too few shares held it, so the next writer used the version for its own data. With the liars' votes
the withdrawn proposal had F acceptances, and its audit saw a rival but no withdrawal. The model missed it because its liars showed every proposal to an audit.

**Fix.** A takeover that finds a proposal and its withdrawal commits a withdrawal first. A share that accepts one discards its vote at once.

**What failed.** After that fix a move could still end both proposals without such a version, since its handover has no key. A handover now ignores a withdrawal that
is not decided, as if the liars had hidden it, and so adopts the withdrawn proposal.

**Cost.** None on a grid with space.

**Test.** `hash_votes::liars_cannot_report_an_unfinished_withdrawal_as_a_fork`, `handover::liars_cannot_report_a_withdrawal_as_a_fork_after_a_move`,
and the model's family `withdrawals`, whose liars now hide the withdrawal.

## The review

The rule lets the writer of P under ballot b propose an empty version under b', if W promises of b' show no proposal above b. No safety fault was found:

- Votes under b give a root only to that writer, which has left that round. No reader returns a proposal without a root.
- A decision under a ballot between b and b', a recovery ballot included, has an honest voter among the W promisers. It reports that rank or the root.
  A handover and a sync adopt the highest rank of a body, so a move or a restart keeps it.
- A ballot above b' that meets the empty version excludes P. One that does not meet it may commit P, and then the empty version was not decided.
- The writer reports "no space" only from the final root of another body.
