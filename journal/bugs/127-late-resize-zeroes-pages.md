# A late resize zeroed cached pages

**Found by.** A model tester that reviewed the page cache. One run of `copy_of_a_shrunk_file_has_no_padding_during_other_status_calls` had shown it.

**Symptom.** During another machine's saves, `sendfile` copies had zeros or another version's byte at the right length. Zeros in a dirty page were committed over acknowledged bytes.

**Cause.** There were three.

1. Linux applies a reply's size in the caller's thread: it stores the size, and later zeroes the rest of the last page in place. By then that page could belong to a larger version.
2. `FUSE_NOTIFY_STORE` raised a size by writing one byte of the latest version into whichever page was cached.
3. The permission check of a read-only `open` moved the pages under a copy.

**Fix.** See [mount-page-invariants](../mount-page-invariants.md). Only a probe changes the size for another client's change, and no page is returned while a probe with a smaller size runs. `KernelSize` has the possible sizes and the running probes under one lock.
`FUSE_NOTIFY_STORE` remains only for a lock behind a waiting truncation, during which Linux ignores every probe. It needs the file's lease and drops the pages first, so the byte has their version. A `SETATTR` without a size repeats the kernel's size, a `CREATE` of an existing file with another size fails so that Linux looks it up, and the lookup of a probe that only takes the inode's lock is discarded.

**Options.** A new inode after each resize avoided the refusals, but an inotify watch on the file then missed local writes.
The first version recorded a probe's result in its future, which a timeout drops, and let overlapping probes record theirs in any order.
Three gaps remain, by reading. A reply with the size of a local write can reach the kernel before that write has returned. A lookup whose probe takes over 1 s returns with the old size in the kernel, so a `sendfile` at that size ends early. A `SETATTR` that overlaps a probe can restore the earlier size.
`recent_sizes` remains, to skip probes and to decide which reads need one.

**Cost.** A page read that collides with an older probe fails with `ESTALE`: the tester saw that in 6 of 10,046 copies under continuous saves.

**Test.** The test above, which accepts `ESTALE` for at most 5% of its copies. The simulation's kernel now truncates in a later step that waits for page reads, and overwrites the rest of the last page in place. Seed 10 of `StalledCopies` then found the same bug with `--pin`, whose page reads and `open` did not wait for an older probe.
