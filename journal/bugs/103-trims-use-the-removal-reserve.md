# Trims under a retained version used up the reserve for removals

**Found by** a model tester of the store. It revived [bug 3](03-trims-block-checkpoints.md).

**Symptom.** After about 2,500 scattered trims of an image with a retained version, trims hung, and `rm` and `trash purge` of other files failed with "no space". With `capacity`, the servers exceeded it by half.

**Cause.** A hole in a group that a retained version shares copies the other slots for good. The writer marked every edit without records as one that frees space, the server counted only record bytes,
and the store reserved nothing, so all trims between two checkpoints saw the same free space. Truncations and staged holes skipped the check.

**Partial fix.** The store reserves the copy, also for staged holes, and the server counts it as records. A proposed truncation stays exempt, because `> file` must work on full disks.

**Open.** The writer still marks a trim as one that may use the reserve. Refusing such trims in the writer was tried and withdrawn: an export usually has a retained version, and the writer cannot tell
whether a group was copied before, so trims that free space failed on a full grid (`full_disks_give_enospc_and_writes_resume_with_space`). The server can tell, so it should decide.

**Test.** `trims_under_a_retained_version_leave_the_reserve_for_removals`, an expected failure.
