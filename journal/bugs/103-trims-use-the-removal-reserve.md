# Trims under a retained version used up the reserve for removals

**Found by** a model tester of the store. It revived [bug 3](03-trims-block-checkpoints.md).

**Symptom.** After about 2,500 scattered trims of an image with a retained version, trims hung, and `rm` and `trash purge` of other files failed with "no space". With `capacity`, the servers exceeded it by half.

**Cause.** A hole in a group that a retained version shares copies the other slots for good. The writer marked every edit without records as one that frees space, the server counted only record bytes,
and the store reserved nothing, so all trims between two checkpoints saw the same free space. Truncations and staged holes skipped the check.

**Fix.** The store reserves the copy, also for staged holes, and the server counts it as records. A proposed truncation stays exempt, because `> file` must work on full disks.

That left the writer's mark, so trims still reached the reserve. Refusing them in the writer was tried and withdrawn: an export usually has a retained version, so trims that free space failed as soon as
servers said that they were full (`full_disks_give_enospc_and_writes_resume_with_space`). The writer now sends every trim, unmarked. A server refuses one whose copies would take the second half of its reserve,
and the writer withdraws it and reports "no space".

**Cost.** With half of the reserve gone, a trim with an unaligned end fails under a retained version even if it would free space. The server does not read the tiles to see whether that group is still shared.

**Test.** `trims_under_a_retained_version_leave_the_reserve_for_removals`.
