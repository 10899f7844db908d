# The disk cache exceeded its size on XFS, and a slow site cache failed a download

**Found by:** a model tester of caches and guards.

| Symptom | Cause | Fix |
|---|---|---|
| A cache of 550 MiB took 637 MiB, and `prefetch` failed | XFS keeps its speculative preallocation for a file that grows in several opens | An extent gets its whole length, as a hole, before its first write |
| A `GET` of under 1 MiB gave 503 | The file was saved while the read waited for the cache, and nothing pinned its version | If the version has changed, the gateway reads the latest through a pin |

**Cost:** On a file system without holes, each extent takes its 4 MiB at once.

**Tests:** `no_write_extends_an_extent` in `crates/disk-cache`, which checks the length and not XFS, and `download_that_waits_for_a_site_cache_during_a_save_has_one_version` in `crates/cli/tests/http`.
