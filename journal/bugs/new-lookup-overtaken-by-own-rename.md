# A mount took its own backup rename for a conflict

**Found by:** the file system simulation, seed 142.

**Symptom:** An append failed with `ESTALE` although only processes of one mount had touched the file.

**Cause:** Its lookup began before that mount's backup rename and ended after it, and created a node with the old name.

**Fix:** A lookup is repeated if the mount has reassigned the name meanwhile.

**What failed:** Nothing.

**Cost:** One more lookup in that race.

**Test:** `lookup_that_a_local_backup_rename_overtakes_causes_no_conflict` in `crates/mount/tests/simulated/overtaken_lookups.rs`. It suspends the lookup at each half round trip, and fails with `ESTALE` without the fix. Seed 142 still runs, but its workload has changed, and it passes without the fix.
