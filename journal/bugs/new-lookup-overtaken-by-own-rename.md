# A mount took its own backup rename for a conflict

**Found by:** the file system simulation, seed 142.

**Symptom:** An append failed with `ESTALE` although only processes of one mount had touched the file.

**Cause:** Its lookup began before that mount's backup rename and ended after it, and created a node with the old name.

**Fix:** A lookup is repeated if the mount has reassigned the name meanwhile.

**What failed:** Nothing.

**Cost:** One more lookup in that race.

**Test:** `lookup_that_a_local_backup_rename_overtakes_causes_no_conflict` in `testing/filesystem-simulation`, which replays that seed.
