# A sync skipped a confirmed proposal

**Found by** the simulation, in old-disk seed 94000023.

**Symptom.** A read missed an acknowledged write. Seven shares had confirmed it, and its writer died before the root left. Three lost it to undetected old disks, and three were down.

**Cause.** A restarted share skips a proposal that fewer than k members hold, since a power loss can leave one. Here the one holder also showed the confirmation,
which proves W acceptances. The others skipped it anyway, and six non-holders then answered a read.

**Fix.** While a member is silent, such a share waits for a confirmed fast proposal, unless a report shows a higher rival.

**Cost.** None with two racks down and f liars, which leave k holders of a confirmed fast proposal. With more faults the file can be unavailable until a server returns.

**Still open.** A write that F acceptances decided has no confirmation, so [that limit](../limits-past-the-fault-model.md#indistinguishable-executions) remains.

**Test.** `one_confirmation_keeps_three_old_disks_from_hiding_a_write_without_a_root`, and the seed.

That test had come to pass without the rule, because the later wait for silent members covered its 10 s. It now runs without that wait, and fails if a sync skips the confirmed proposal. The seed no longer does.
