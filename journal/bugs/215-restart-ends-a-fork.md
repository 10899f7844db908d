# A restart ended a reported fork

**Found by** a model tester of the operator's procedures.

**Symptom.** With the other branch's servers down, a restart made a forked file serve one branch and take writes.

**Cause.** The proof was only in memory. A restarted share relied on its peers to show it again.

**Fix.** A share logs a proven fork in its [damage record](../damage-record.md). An alarm over a certified root is not logged, since the members may refute it.

**Cost.** Two roots in the header of a forked share. Below feature level 1 it is not stored.

**Test.** `fork_outlasts_a_restart_without_the_other_branch`.
