# Removing a lock file ends its fence

**Found by:** a model tester of recorded histories. **Open;** no fix has been built yet.

**Symptom:** On five racks, a mount dies under a lock with its write on six servers. A program removes the lock file without reading the data. The holder of a new file at that path reads the old bytes, and its append then finishes that write.

**Cause:** The count of unreleased leases is only on the lock file's shares.

| Next to try | Cost |
|---|---|
| The remover inspects a file that has had a protecting lease, and marks its directory. A holder also checks that mark | A round for each removal of such a file. It misses a lease that is live at the removal, and a renamed lock file |
| A holder's protecting renewal also takes a [version fence](248-shared-lock-blocks-reads-without-two-racks.md) of no version on the lock file's directory, whose shares then count it | A second lease and inspection for each lock. One death marks every lock file of that directory for good |

**Expected failure:** `unfinished_write_does_not_apply_under_the_holder_of_a_new_lock_file` in `crates/mount/tests/simulated/lock_fences.rs`.
