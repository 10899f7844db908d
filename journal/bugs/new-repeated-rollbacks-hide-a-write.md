# Open: repeated rollbacks hid an acknowledged write

**Found by** the simulation with old disks, seed 114002522. It also fails on commit 16de564.

**Symptom.** Version 12 was acknowledged, and two disks were restored 86 ms later. More restarts and restores followed within 1.4 s, one of them
a rollback of seven servers. A later client read version 11, and then won version 12 with other contents. The plan was meant to stay within the documented bound.

**Cause.** Not diagnosed. The timing resembles the [limit](../../docs/rollbacks.md#limits) for a fast write without a durable root, but we have not confirmed that.

**Fix.** None has been tried.

**Test.** `repeated_rollbacks_hide_no_acknowledged_write` in the testkit's `simulation.rs`, an expected failure.
