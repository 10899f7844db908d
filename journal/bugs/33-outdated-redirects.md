# Two outdated redirects failed reads on a healthy grid

**Found by.** The model tester `operator`.

**Symptom.** After two replacements of a file's servers, some reads exited with 4 at once, although all ten members ran.

**Cause.** A handle searched for a newer placement at most once in 2 s, even if that search had found another outdated one. A
concurrent read also failed while the first was still searching.

**Fix.** Only a search that finds nothing delays the next, and concurrent callers wait for the same search.

**What failed.** Nothing.

**Cost.** None.

**Test.** `clients_follow_several_outdated_redirects` in the manager's scenarios.
