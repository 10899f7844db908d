# 320. A lock's next holder on the same mount got no fence while the lease lasted

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 263.

**Symptom.** Processes of one mount locked separate bytes of one file. One got `EIO` from a rename and unlocked. The next holder of its byte listed the old name, and the rename then applied.

**Cause.** Only the end of a lease is counted, and the other byte's lock kept the lease.

**Fix.** The writer tells the lease of each protected write that ends as indeterminate. From the next grant of a lock on, the client's reads fence that file, unless its version is decided by then.

| Option | Why not |
|---|---|
| Fence each undecided version | A read beside another process's commit in flight would add an empty version, with no fault |
| Fence from the failure on | The failed holder's own reads would wait out a second timeout, and its retry could meet its own version fence |
| Raise the shares' count | Every later client would fence every file |

**Cost.** One empty version for each failed write. While the file has no write quorum, the client's reads of it under a new lock take a version fence, and fail if too many servers hold the write.

**Test.** `unfinished_rename_does_not_apply_under_the_next_holder_on_its_own_mount`.
