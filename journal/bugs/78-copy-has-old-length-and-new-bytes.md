# `cp` wrote a new version's bytes at the old length

**Found by.** A model tester.

**Symptom.** Another mount saved a longer version between a copier's `fstat` and its first `sendfile` or `copy_file_range`, while any local process had the file open for writing. 47 of 509 `cp` runs were cut short, and exited with 0.

**Cause.** The first page read raised the kernel's size with `FUSE_NOTIFY_STORE`. That overwrites a cached byte, which could undo a store into a mapping, so it was skipped beside a writer.
Nothing checked its result after 50 ms. Lowering the size relied on a short read, which Linux ignores if another reply has overtaken it.

**Fix.** If the kernel may have another size, no page is returned until the mount has looked the inode up through its own mount point, and `statx` has shown the size of the pages. Otherwise the read fails with `ESTALE`.
This works in both directions, so it replaces the notification, two deliberate failures of a readahead and a wait, which had only narrowed `sendfile`'s zero padding.

The lookup that changes the size then waits for the page that is being read. So a second lookup reports the result, under another name.

**What failed.** The suggested fix, the notification beside idle writers too, was rejected for the byte that it overwrites. A stress test of 3,000 copies did not reproduce the padding before the fix. So no test was seen to fail for it. The kernel of the file system simulation ignores every short read, and pads no copy now.

**Two more causes.** A tester still got 13 wrong copies of 1,311 beside an idle writer. Any `open` then dropped stale pages, also under another copy; now only a writer's does.
And a copier that had found all its pages cached did not count as their user. Each descriptor that was open at a page read now delays another's first `fstat` for up to 5 s, and its page reads fail once that has moved the pages.
Refusing that `fstat` for good would close the rest, but would fail programs beside any idle reader. So such a copier can still be cut or mixed by [a later `fstat`](new-local-calls-move-a-copys-pages.md).

**Cost.** After a change of the size, the first page read starts two or more probes and waits at least 1 ms.

**Test.** `page_copies::copy_has_the_size_of_its_version_beside_a_writable_descriptor` in `crates/cli/tests/mount`, which copied 20,000 of 70,000 bytes.
