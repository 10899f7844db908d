# Trims under a retained version used up the reserve for removals

**Found by** a model tester of the store. It revived [bug 3](03-trims-block-checkpoints.md).

**Symptom.** After about 2,500 scattered trims of an image with a retained version, trims hung, and `rm` and `trash purge` of other files failed with "no space". With `capacity`, the servers exceeded it by half.

**Cause.** A hole in a group that a retained version shares copies the other slots for good. The writer marked every edit without records as one that frees space, the server counted only record bytes,
and the store reserved nothing, so all trims between two checkpoints saw the same free space. Truncations and staged holes skipped the check.

**Fix.** The copy counts as records in all three: the writer refuses it on full servers, the server keeps it out of the reserve, and the store reserves it. A truncation still uses the reserve, even if it retains its parent and so frees nothing: `> file` must work on a full grid.

**Cost.** On full servers such a trim fails with "no space", even if its group is a hole or was copied before.

**Test.** `trims_under_a_retained_version_leave_the_reserve_for_removals`.
