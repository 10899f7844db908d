# An edit of a dropped rewrite was applied to the old contents

**Found by.** A model tester.

**Symptom.** A process read another's unfinished rewrite, and that one was killed. The reader's next write succeeded on the old contents.

**Cause.** A drop failed only the descriptors that had written.

**Fix.** It also makes those stale that have read the rewrite with `read`.

**Still open.** An edit through another descriptor than the reading one succeeds. The process's base would have to record the rewrite, which has not been tried.

**Test.** `rewrite_ends::descriptor_that_has_read_a_dropped_rewrite_is_stale` in `crates/mount/tests/simulated`, and an expected failure beside it.
