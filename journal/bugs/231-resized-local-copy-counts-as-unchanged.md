# `sync` takes a local copy that was resized by zeros for an unchanged one

Found by a model tester (the fixes of this round).

**Symptom.** The copy kept its wrong size with exit code 0, also with `--force`.

**Cause.** The fix of bug 170 matched a record by contents and attributes alone. The digest of the contents skips zeros, and had relied on a separate check of the size.

**Fix.** The digest of the attributes includes the size and the modification time.

**Cost.** A record of release 0.3.0 matches only by its change time until the next run renews it.

**Tests.** `local_copy_that_is_extended_with_zeros_is_refused`.
