# `cp` of a sparse file mixed two saves, and idle readers used up a file's pins

**Found by.** A model tester.

**Symptom.** While another mount rewrote a file with holes, no copy by `cp` was a version of it. Separately, 920 descriptors that had each read
the header of another version made `get` exit with 4.

**Cause.** `cp` skips holes with `SEEK_DATA`. The next read was then not consecutive, which ended its pass, and each seek answered from the latest
version. Every unfinished pass kept its pin without a limit.

**Fix.** A seek at the end of a pass belongs to it, and one at offset 0 starts a pass. After a rewrite the pinned version answers the seeks too.
`cp` pads its copy to the size from `fstat`, so such a pass starts in the version of an `fstat` within the second before, and follows no rewrite of another size.
`tar --sparse` lists all extents before it reads. So a seek at the result of the previous one belongs to the pass too, and so does a read that skips a listed hole.
Beside a writer, 31 of 80 archives had no version of the file before that change, and none after it.
A mount keeps the pins of the newest 64 versions of a file.

**What failed.** Nothing was undone. A time limit on idle pins was rejected, because a paused pipeline would then fail after any rewrite.

**Cost.** A pass whose pin was evicted fails with `ESTALE` after a rewrite. A program that reads the extents out of order, or lists over 1,048,576 holes, gets the latest version at a jump.
Servers retain a replaced version for 2 s, or less when their log is half full, so a pin that comes up to 1 s after the `fstat` can miss it. The reads then fail.
896 mounts with one credential can still use up the pins of one file.

**Test.** `pass_that_skips_holes_keeps_its_version_after_a_rewrite`, `copy_that_lists_all_extents_first_gets_one_version` and `passes_pin_only_the_newest_64_versions_of_a_file` in
`crates/mount/tests/simulated/sequential_reads.rs`.
