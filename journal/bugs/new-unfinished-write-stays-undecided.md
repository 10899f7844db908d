# Open: a request timed out while it decided an unfinished write

**Found by** the simulation, seed 112049229, which has two liars. On commit 16de564 it fails with an indeterminate write instead.

**Symptom.** Under faults that the plan counts as tolerable, a request failed as unavailable although ten servers answered.

**Cause.** Not diagnosed.

**Fix.** None has been tried.

**Test.** `unfinished_write_is_decided_when_all_servers_answer` in the testkit's `simulation.rs`, an expected failure.
