# A file's only writer got a conflict on full disks

**Found by** the model tester `runbook`.

**Symptom.** Another program kept four disks full, and the servers restarted. An unconditional `write` exited with 3.

**Cause.** A writer replaces a proposal that lacks space with an empty version. It reported "no space" only if the latest replies still showed full disks.
Otherwise it took its own empty version for a rival's.

**Fix.** The writer recognizes its empty version. It reports "no space" after a withdrawal, and otherwise tries the write again.

**What failed.** Nothing was tried and undone.

**Cost.** None.

**Test.** `hash_votes::withdrawal_that_takes_two_ballots_is_no_conflict`.
