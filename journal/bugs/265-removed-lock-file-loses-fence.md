# Removing a lock file ends its fence

**Found by:** a model tester of recorded histories. **Open;** one fix was built and rejected.

**Symptom:** On five racks, a mount dies under a lock with its write on six servers. A program removes the lock file without reading the data. The holder of a new file at that path reads the old bytes, and its append then finishes that write.

**Cause:** The count of unreleased leases is only on the lock file's shares.

**Built and rejected:** shares recover an unconfirmed three-round proposal after 8 s, as they do a fast one after 1 s, so that it is decided before the lease expires. The expected failure then passed.
But a recovery needs W servers, and an outage is what usually leaves such a proposal. Its retries would then apply the write under the new holder as soon as the outage ends, where today the next writer mostly excludes it.
Servers also applied writes that had failed on full disks, which broke two tests of `full_disks`.

**No complete fix is cheap.** The new holder shares only a path with the dead one, and each directory on it can be replaced too. The proposal can be on the N - R shares that a read does not hear.
So a complete fix needs a count on the root, or a fence of every file under every lock whenever one of its servers is silent.

| Next to try | Cost |
|---|---|
| The remover inspects a file that has had a protecting lease, and marks its directory. A holder also checks that mark | A round for each removal of such a file. It misses a lease that is live at the removal, and a renamed lock file |
| A read under any lock that excludes a proposal waits for its decision, and then fences | Reads under a lock stall beside a busy writer, and can preempt a slow one. It misses a proposal on unheard shares |
| A holder's protecting renewal also takes a [version fence](248-shared-lock-blocks-reads-without-two-racks.md) of no version on the lock file's directory, whose shares then count it | A second lease and inspection for each lock. One death marks every lock file of that directory for good |

**Expected failure:** `unfinished_write_does_not_apply_under_the_holder_of_a_new_lock_file` in `crates/mount/tests/simulated/lock_fences.rs`.
