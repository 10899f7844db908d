# `sync` missed stores through a mapping on ramfs

**Found by:** a model tester of the operator's tools. It is a variant of [bug 167](167-sync-stores-wrong-bytes.md).

**Symptom:** A store into a dirty page was never copied, with exit code 0.

**Cause:** ramfs has no writeback, so only a page's first store sets the times. Only files on tmpfs and overlays were hashed.

**Fix:** Files on ramfs and hugetlbfs are hashed too. The latter is not tested.

**Cost:** Every run reads all source files there.

**Test:** `later_store_to_a_mapped_page_of_ramfs_is_synced`.
