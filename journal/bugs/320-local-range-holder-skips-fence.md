# 320. A lock's next holder on the same mount gets no fence while the lease lasts (open)

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263. No fix has been tried yet.

**Symptom.** Processes of one mount lock separate bytes of one file. One gets `EIO` from a rename and unlocks. The next holder of its byte lists the old name, and the rename then applies.

**Cause.** Only the end of a lease is counted, and the other byte's lock keeps the lease.

**Next to try.** Let a client's reads under a lock fence each file for which it has an undecided version. That would also serve bug 311.

**Expected failure.** `unfinished_rename_does_not_apply_under_the_next_holder_on_its_own_mount`.
