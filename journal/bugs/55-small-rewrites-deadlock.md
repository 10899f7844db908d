# Many small rewrites deadlocked every write

**Found by.** The model testers `mount` and `studio`.

**Symptom.** A program that overwrote 300 files at once blocked at 256 MiB, and so did every later write on the mount.

**Cause.** A rewrite frees its memory only by a spill, and one under 1 MiB was never spilled. The wait for memory ended only at a
failed commit, and there was none.

**Fix.** While memory is low, each session's timer spills a rewrite of any size. If that fails while writes wait for memory, the
rewrite fails with `ENOSPC`.

A model tester reached the same hang by a mapped rewrite on a full local disk, which that rule ends too.

**What failed.** One spill file for all rewrites was not needed, since the program raises its descriptor limit.

**Cost.** Such a write waits up to a second. Each spilled rewrite has a descriptor.

**Test.** `deadlines::small_rewrites_past_the_memory_budget_do_not_block`.
