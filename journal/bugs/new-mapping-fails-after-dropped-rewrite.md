# A new mapping raises `SIGBUS` after another program's killed save

**Found by** the model tester `retest`.

**Symptom.** A reader mapped, read and unmapped a file during a rewrite on the same mount. The writer was killed. A new mapping of the same descriptor raised `SIGBUS`.

**Cause.** Page reads of a descriptor that has read a dropped rewrite fail with `ESTALE`, until a `read` at offset 0.

**Not fixed.** Linux sends no request for `mmap` or `munmap`, so a new mapping's page read equals that of the earlier one. Accepting it at offset 0 would let
one mapping mix the dropped and the old contents. No change was tried, because an error is better than that.

**Test.** `rewrite_ends::new_mapping_of_a_descriptor_that_has_mapped_a_dropped_rewrite_reads_the_old_contents` is an expected failure.
