# Pinned reads beside edits deepened an index until every server exited

**Found by** the model tester `store`.

**Symptom.** After twelve rounds of a pinned read and scattered edits, all servers of the file exited with "both copies of an index page
are invalid", and again after each start. No page was damaged.

**Cause.** The B+ tree replaced every branch of one child with that child. Leaves so moved up, and the next split of the root moved all
other leaves down for good. The reader took depth 12 for a cycle.

**Fix.** Only the root collapses. A path counts as a cycle from depth 1,024, and a change that reaches depth 8 rebuilds all branches over
the existing leaves. The share index and the tables of free extents are the same code.

**What failed.** A higher depth limit alone would leave old trees degenerate. A limit of 64 is too low: a subtree that no change
touched could sink further without being read.

**Cost.** A checkpoint looks up each changed path twice, the second time in the cache. The rebuild reads the whole tree once.

**Test.** `btree::tests` in `crates/store`: seeded growth and shrinkage against a map, the pattern of the pins, and degenerate trees.
