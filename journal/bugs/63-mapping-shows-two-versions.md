# One read-only mapping showed two versions

**Found by:** the model testers `known` and `mount`.

**Symptom:** A mapping returned bytes of two versions after an eviction, or if it began while a local writer had the lease. With `--pin` it showed
another reader's version, and a `truncate` by path shortened it.

**Cause:** A second read of the first page counted as a new `mmap`. Pages that were read under the mount's own lease never got a pin. A reader that
had opened beside a writer kept its private pin on an inode that a later reader pinned at another version. `truncate` did not leave a pinned inode
alone, as `open` does.

**Fix:** A repeated page read keeps the version. Pages are pinned when the lease ends, and a page whose version is gone fails. A lookup gives a new
inode if the old one has readers without its pin. `truncate` detaches a pinned inode, and a change of attributes reports the pinned size. One
process's `stat` no longer moves pages that another has read too.

**What failed:** Linux has one page cache for an inode, and `fstat` does not say whether a new mapping follows. So a thread's own `stat` still moves
its mapping: otherwise a program that keeps a descriptor would never get a new version. An inode with a writer still moves at any `stat`.

**Cost:** A new mapping through an old descriptor, with no `fstat` or lock before it, shows the old version. A writer's last release of the lease
sends a pin request if the file has cached pages. With `--pin`, an `open` waits up to 0.1 s for the release of a writer that was just closed.

**Test:** `mappings` in `crates/cli/tests/mount`.

**Still open:** A read-only mapping switches to a newer version at another process's `stat` or `open`, if the file is open for writing or was locked
on that machine. The expected failures in `mappings` are:
- `mapping_of_a_file_open_for_writing_keeps_its_version_at_stat`
- `mapping_of_a_file_open_for_writing_keeps_its_version_at_open`
- `mapping_of_a_file_that_was_locked_keeps_its_version_at_stat`
- `mapping_of_a_file_that_was_locked_keeps_its_version_at_open`
