# 339. One large `read` of the shown size returned a cut version

**Found by** a model tester of the clients, as a gap in the fix of bug 261.

**Symptom.** `fstat` showed 5,242,885 bytes, and another client saved twice as many. `read` of that size returned about 5,242,832 bytes of the new version. Only a program that read the rest got `ESTALE`.

**Cause.** Only the request that ends at the shown size failed, and Linux replaces the error of a call's later request with a short count.

**Fix.** The first maximal request after a shown size is checked as if it ended there. Once one has succeeded, later passes are exempt, so a program that reloads a header through a buffer of 1 MiB does not fail.

**Options.** The first request does not show the length of its call. Serving the version of the `fstat` returns contents from before an acknowledged save, and a time limit on that is the guess that bug 261 has deleted.
Failing only once would give a blind retry the short count. Failing the `close` would spare `cat`, but comes after the program has used the bytes.

**Cost.** `cat`, `cp` and Python's buffered reads of a file of over 1 MiB fail with `ESTALE` if a larger rewrite falls between their `fstat` and their first read. Before, only a multiple of 1 MiB did.
A program that makes a second large read from offset 0 with no new `fstat` can still get the short count.

**Tests.** `split_read_of_the_shown_size_returns_no_part_of_a_larger_version` and `maximal_request_succeeds_unless_its_call_may_end_at_an_outdated_size`.
