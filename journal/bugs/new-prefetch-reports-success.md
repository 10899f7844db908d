# `prefetch` exited with 0 although data was not cached

**Symptom.** Its only site cache was down or a third of the data, or a 16 MiB disk cache kept 70% of 12 MiB.

**Cause.** It inferred the result from successful reads, which fall back to the servers, and from an estimate of the space.

**Fix.** After the last download it looks up every range in the disk cache. Without one, it asks each range's site cache, which refuses such a probe instead of fetching.
That reads the cache once more. A small disk cache still evicts early, probably because a measurement counts active writes twice.

**Rejected.** Counting the reads that fell back misses a later eviction. Asking a cache for its size says nothing about other clients' data in it.

**Tests.** `prefetch_fails_if_a_site_cache_is_down` and `prefetch_succeeds_only_if_the_disk_cache_has_kept_the_data`. On a real grid, 48 MiB into a site cache of 16 MiB exits with 1.
Of eight runs of 12 MiB into a disk cache of 16 MiB, the one that kept 10 MiB exited with 1.
