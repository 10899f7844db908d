# `sync` to a path in a mount trashed what its source links to

Found by a model tester (review of fixes). A variant of [272](272-sync-from-mount-changes-linked-source.md).

**Symptom.** The source was on the grid, and had a link into a destination that was named by its path in a mount. `sync` trashed that link's target.

**Cause.** The guard compared file IDs, and a local path has none.

**Fix.** The second fix of 272, which also has the cost: both sides use a key that is derived from the inode number.

**Test.** `sync_to_a_mount_changes_nothing_that_its_source_links_to`.
