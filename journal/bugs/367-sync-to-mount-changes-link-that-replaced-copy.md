# `sync` to a mount changes the mode of a link that has replaced its copy (open)

**Found by:** a model tester of the fixes of trees. It is a variant of [bug 330](330-sync-to-mount-changes-linked-file.md).

**Symptom:** A user replaces a synced file with a link to an equal file, or moves it away and leaves a link. After a `chmod` of the source, `sync` changes the mode of the linked file, with exit code 0.

**Cause:** The records accept another inode with equal attributes and contents, for exFAT, and the file then counted as created by a sync.

**Fix:** In a mount of a grid, such a file counts as merely found, so it gets other properties only by being replaced.

**Cost:** That replacement copies the file once.

**Test:** `sync_to_a_mount_changes_no_link_that_has_replaced_its_copy`.

**Open:** A link to the moved copy has its inode number, and a mount does not show which entries are links. Replacing every file would make each `chmod` a copy that ends links and versions.
The next thing to try is a query of the mount for the entry's kind. Expected failure: `sync_to_a_mount_changes_no_link_to_its_moved_copy`.
