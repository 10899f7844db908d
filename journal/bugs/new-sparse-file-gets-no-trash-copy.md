# A sparse file got no trash copy although the servers had space

**Found by** the model tester `retest`.

**Symptom.** A mount wrote a file of 20 GiB with 1 MiB of data, and 1.2 GiB stayed free. A killed save in two steps left no trash copy.

**Cause.** The free-space check used the file's size if the servers had not reported its segment count, as after the mount's own commit.

**Fix.** Before it skips the copy, the check counts the data in the hash tree.

**What failed.** Nothing was undone. Copying whenever the count is unknown was rejected, because a dense file's copy would fill the servers.

**Cost.** The first step of a save over a file that is larger than the free space can take 1 s longer. If the scan fails or exceeds that timeout, the copy is skipped.

**Test.** `rewrite_ends::sparse_file_that_is_larger_than_the_free_space_gets_a_trash_copy`.
