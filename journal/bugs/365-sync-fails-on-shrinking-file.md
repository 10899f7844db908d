# `sync` from an overlay failed at once if a file shrank during its hash

**Found by:** a model tester of the fixes of trees. The fix of [bug 314](314-three-variants-in-sync-and-restore.md) brought it from tmpfs to overlays.

**Symptom:** One save with `O_TRUNC` gave "failed to fill whole buffer" and exit code 1, without another attempt.

**Cause:** The digest was computed outside the attempt, and a short read did not count as a race.

**Fix:** The digest is part of the attempt, and a short read of a local file causes another one.

**Cost:** None.

**Test:** `file_that_shrinks_while_it_is_hashed_gets_another_attempt`.
