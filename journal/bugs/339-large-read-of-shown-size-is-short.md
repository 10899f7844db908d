# 339. One large `read` of the shown size returns a cut version (open)

**Found by** a model tester of the clients, as a gap in the fix of bug 261. No fix has been tried yet.

**Symptom.** `fstat` shows 5,242,885 bytes, and another client saves twice as many. `read` of that size returns about 5,242,832 bytes of the new version. A program that reads the rest gets `ESTALE`.

**Cause.** Only the request that ends at the shown size fails, and Linux replaces the error of a call's later request with a short count.

**Options.** The first request does not show the length of its call. Failing it would fail each `cat` whose `fstat` precedes a larger save. Serving the version of the `fstat` returns contents from before an acknowledged save, and a time limit on that is the guess that bug 261 has deleted.

**Next to try.** Fail a maximal first request once, if a larger rewrite has followed the shown size. That is exact, at the cost of those errors.

**Expected failure.** `split_read_of_the_shown_size_returns_no_part_of_a_larger_version`.
