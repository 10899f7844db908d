# `SEEK_END` after `realpath` gave an old size

**Found by.** A model tester that tried the first fix of [127](127-late-resize-zeroes-pages.md). No release had it.

**Symptom.** The next write overwrote another machine's acknowledged append.

**Cause.** `readlink` and `chmod` send a lookup and no `GETATTR`, so the thread's next one counted as part of a call by path. Those started no probe, and their reply was discarded.

**Fix.** Every `GETATTR` of an open file starts a probe if the kernel's size differs, and fails with `ESTALE` if that does not succeed. One with a handle never counts as a call by path.

**Cost.** A probe for a `stat` that another machine's resize has overtaken.

**Test.** `size_after_a_lone_lookup_is_the_size_of_the_kernel`.
