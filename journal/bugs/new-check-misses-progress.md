# `check` gave up on a share that was catching up

**Found by.** A model developer, when another change altered a test's schedule. It is a part of [bug 25](25-slow-links.md).

**Symptom.** With two slow disks, a check directly after an upload reported stale shares after 32 s, in ten of twelve seeds.

**Cause.** The request for the server's progress timed out behind the check's own roots, which waited for log space on the same connection.

**Fix.** It uses the bulk lane.

**What failed.** Nothing.

**Cost.** None.

**Test.** `uploads::check_directly_after_a_write_waits_for_shares_with_slow_disks` in the scenarios of `truckee-testkit`, now with six seeds.
