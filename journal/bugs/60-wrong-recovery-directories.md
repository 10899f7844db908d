# Recovery directories named the wrong base, lost pages and mixed saves

**Found by.** The model tester `mount`.

**Symptom.** `recover` overwrote a newer write without `--force`. With it, a sparse rewrite kept another save's bytes in its
holes. A second refused page went to a removed directory, or replaced the first.

**Cause.** The directory named the newest version instead of the one that the pages were read from. It did not record that a batch
was a rewrite. A session reused its directory without any check.

**Fix.** Refused pages name the oldest contents that a mapping has shown, and batches the base on which they were buffered. A
rewrite starts with a `zero` line for the whole possible file. A directory is reused only if it still exists, has the same base,
and loses no byte.

**What failed.** A `size 0` line before the rewrite was rejected: a crash after that line would leave a valid directory that
empties the file.

**Cost.** A program that keeps storing into a refused page creates a directory for each write-back.

**Test.** `recovery.rs` in `crates/mount/tests/simulated`.
