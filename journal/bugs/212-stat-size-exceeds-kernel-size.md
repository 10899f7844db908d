# A size from `stat` exceeded the kernel's

**Found by.** A model tester that tried the first fix of [127](127-late-resize-zeroes-pages.md). No release had it.

**Symptom.** After `stat` of a growing log, `sendfile` returned 0 below that size, and a mapping raised `SIGBUS`.

**Cause.** As in [211](211-seek-after-lookup-has-old-size.md): the program got the size, and the kernel kept that of the lookup.

**Fix.** The same.

**Cost.** The same.

**Test.** `size_after_a_lone_lookup_is_the_size_of_the_kernel`.
