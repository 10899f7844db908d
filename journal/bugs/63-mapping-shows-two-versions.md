# One read-only mapping showed two versions

**Found by:** the model testers `known` and `mount`.

**Symptom:** A mapping returned bytes of two versions after an eviction, or if it began while a local writer had the lease. With `--pin` it showed
another reader's version, and a `truncate` by path shortened it. It also switched at its own thread's `open` or `stat`, and at anyone's if the file
was open for writing or had been locked.

**Cause:** A second read of the first page counted as a new `mmap`. Pages that were read under the mount's own lease never got a pin. A reader that
had opened beside a writer kept its private pin on an inode that a later reader pinned at another version. Only an inode without writers and
earlier locks could keep old pages. An `open` asks for the attributes just as `stat` does.

**Fix:** A repeated page read keeps the version. Pages are pinned when the lease ends, and a page whose version is gone fails. Every inode keeps its
pages at a lookup, and follows a lock only while the file is locked. An `open` that must share the inode of a writer fails once with `ESTALE`, so
Linux looks it up again. A `stat` by path takes effect at its thread's next page read, unless an `open` comes first or the descriptor was closed.
`truncate` detaches a pinned inode, and a change of attributes reports the size of the pages.

**What failed:** A model tester found two faults in the first version. A reader that got a new inode beside a writer missed that writer's changes, and
a write-only descriptor kept a second writable mapping out of the shared inode. Both are fixed.

**What remains, and why:** Linux has one page cache for an inode, and sends no request for `mmap` or `munmap`. In each pair the mount gets the same
requests, and one program needs the old version while the other needs the new one:

| Needs the old version | Needs the new version |
|---|---|
| Maps, calls `fstat`, and reads an evicted page | Maps, unmaps, calls `fstat`, and maps again |
| Maps, keeps the descriptor, calls `stat`, and reads an evicted page | Calls `sendfile`, `stat` and `sendfile`, as a server with a cache of descriptors does |
| Maps a read-write descriptor only to read, while another process opens one | Shares a writable mapping with that process, and locks it later |

The right column wins, since it would otherwise get old data for good, and a mapping on a local disk switches too. An error would fail it as well.

**Cost:** A new mapping through an old descriptor, with no `fstat` or lock before it, shows the old version. Each release of the exclusive lease
sends a pin request if the file has cached pages of a new version. With `--pin`, an `open` waits up to 0.1 s for the release of a writer that was just closed.

**Test:** `mappings` in `crates/cli/tests/mount`. `mapping_keeps_its_version_at_its_own_fstat` and the two tests after it for `SEEK_END` and `stat` are expected failures.
