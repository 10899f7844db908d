# A sparse copy had one version's extents and another's pages

**Found by.** Seed 1 of the simulation's programs for large files, after other changes had moved its timing.

**Symptom.** A `sendfile` copy that skipped holes had the old bytes at the extents of a newer save, and was padded with zeros.

**Cause.** Its `fstat` reported no holes, so no pass began there. Its first seek followed a rewrite, and listed the new extents. A second copier had cached the old pages in the same inode, so the copy sent no page read.
The only check was in page reads, and only for a listing that is older than the pages.

**Fix.** A seek of a pass without data fails with `ESTALE` if a rewrite separates its version from the pinned pages of its inode, in either direction.

**What failed.** My first check refused after any change. It fixed the seed, but would also fail a sparse copy of an image that another machine edits in place.

**Cost.** A program that lists extents in that state and then calls `read` fails too, until it opens the file again.

**Test.** `mapped_pages::extents_of_a_rewrite_are_not_listed_beside_older_pages` in `crates/mount/tests/simulated`.
