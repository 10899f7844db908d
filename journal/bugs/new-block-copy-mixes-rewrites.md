# `nbdcopy` of a sparse file on a mount mixed two versions

**Found by.** The model tester `clients`.

**Symptom.** Another client rewrote a sparse image during the copy. `nbdcopy` exited with 0, and its output had parts of both versions.

**Cause.** It lists the extents again for each block of 256 KiB, so it seeks from the middle of a hole. A [pass](new-sparse-copy-mixes-rewrites.md) accepted only a seek
at its end or at the previous seek's result.

**Fix.** A pass accepts any seek beyond its last read and seek, up to its highest listed offset, and a read that skips a part of a listed hole. It also outlasts a final hole.
Repeating a seek from a hole ends it, so a program that polls for data sees a rewrite.

**What failed.** The first version also accepted such repetitions, which then reported the old hole forever. A model reviewer found it; see `repeated_seek_from_a_hole_sees_a_rewrite`.
The model tester `breakmount` found that a file that starts with a hole still mixed, because the first aligned read began before the seek's result.
Such a read now continues the pass; see `aligned_read_that_starts_in_a_skipped_hole_continues_the_pass`. The model tester `retest` found the same for a read at 0;
see `aligned_read_of_a_leading_hole_keeps_the_listed_extents`.

**Cost.** A copy that ends in a hole keeps its pin until its `close`. A program whose threads read out of order still makes no pass.

**Test.** `copy_that_lists_the_extents_of_each_block_gets_one_version` in `crates/mount/tests/simulated/sequential_reads.rs`, which failed before the fix.
