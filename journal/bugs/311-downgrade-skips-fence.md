# 311. A downgrade after an interrupted change skipped the fence

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263.

**Symptom.** On five racks a rename under an exclusive lock failed with `EIO`, and its program downgraded the lock. Another mount took a shared lock and listed the old name, and the rename then applied.

**Cause.** Only a release waited for undecided versions. Shares count no downgrade, and a shared successor does not conflict with the downgraded lease, so it did not fence.

**Fix.** The lease stays exclusive until the versions that preceded the downgrade are decided. After 100 ms the client decides them itself, by an empty commit that is conditional on their parent.
If its last shared lock ends first, the usual release takes over.

| Option | Why not |
|---|---|
| The fence of [bug 320](320-local-range-holder-skips-fence.md) | It runs in the client that has failed, and another one reads here |
| Only wait | A shared lock can last for days, and nothing else need decide the version |
| A successor fences beside any protecting lease | Two readers that also write logs would commit to every file at each lock |

**Cost.** Other clients get their shared lock only once the changed file has a write quorum again, or the downgraded lock has ended. A downgrade also waits up to 1 s for another process's commit in flight, as an unlock does.

**A wait that is no bug.** An earlier attempt at a test waited over 30 s for the other mount's shared lock. The simulation's usual lock is one of `fcntl`, and a mount keeps its exclusive lease until it has no such lock on the file,
for SQLite's shared memory. `downgraded_record_lock_excludes_other_mounts_until_its_unlock` shows that wait without a fault. So only `flock` had this bug.

**Tests.** `unfinished_rename_does_not_apply_under_a_shared_lock_after_a_downgrade` and `downgrade_waits_until_a_failed_change_is_decided`.
