# A read under a new lock returned a version from before it

**Found by.** A model tester, as bugs 75 and 77.

**Symptom.** Two mounts lost 70 of 160 correctly locked increments after reads of 1 MiB. A first read after a listing of extents was 15 s stale, also after an `fstat` of the new size, and under a child's lock.

**Cause.** Runs, passes and cached pages each keep a version. A lock ended the runs of its own descriptor, the passes of its opener, and the pages of its own file. A write ended the runs of its own descriptor.

**Fix.** [Barriers](../mount-barriers.md), which all three obey.

**What failed.** Nothing that was built. The design page has the rejected options.

**Cost.** See that page.

**Test.** `barriers.rs` in `crates/mount/tests/simulated` crosses four ways to keep a version with six arrangements of processes and five barriers. Five of its seven tests failed before the fix.
