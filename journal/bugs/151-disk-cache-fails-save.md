# The disk cache took the space that a save needed

**Found by.** A model tester of caches and access guards.

**Symptom.** On a small disk the default cache left a tenth free. A larger save failed with `ENOSPC`, and its data was not kept.

**Cause.** The cache shrank only when it wrote.

**Fix.** After `ENOSPC` or `EDQUOT` in a spill or in the recovery directory, the mount evicts 64 MiB of a cache on the same file system and repeats the write, until the cache is empty.

**Options.** A larger reserve would only move the limit.

**Cost.** Evicted data is fetched again. A mount evicts only its own cache directory.

**Test.** `disk_cache_gives_its_space_to_a_save`.
