# 339. One large `read` of the shown size returns a cut version (narrowed)

**Found by** a model tester of the clients, as a gap in the fix of bug 261.

**Symptom.** `fstat` shows 5,242,885 bytes, and another client saves twice as many. `read` of that size returns about 5,242,832 bytes of the new version. A program that reads the rest gets `ESTALE`.

**Cause.** Only the request that ends at the shown size fails, and Linux replaces the error of a call's later request with a short count.

**Fix.** The next `close` of a read-only descriptor fails with `ESTALE` after such a request, unless a later read has succeeded. A program that ignores both the count and the result of `close` still uses the cut version.

**A failed attempt.** The first maximal request after a shown size was checked as if it ended there. That fixed the script, but `cat`, `cp` and Python's buffered reads send the same request, and failed if any larger save followed their `fstat`.
The simulation of large files refused it: in seed 2 of `small-overlay`, a plain copy failed without a fault. A common correct read is worth more than a rare one that ignores its count, which ext4 cuts with no sign at all.

**Why it stays.** The first request does not show the length of its call. Serving the version of the `fstat` returns contents from before an acknowledged save, and a time limit on that is the guess that bug 261 has deleted.

**Cost.** A program that has got that error from a read gets it from `close` too.

**Test.** `close_reports_the_hidden_error_of_a_split_read_unless_the_file_is_read_again`. Expected failure: `split_read_of_the_shown_size_returns_no_part_of_a_larger_version`.
