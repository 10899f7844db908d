# `sync` to a mount changes the mode of a link that has replaced its copy

**Found by:** a model tester of the fixes of trees. It is a variant of [bug 330](330-sync-to-mount-changes-linked-file.md).

**Symptom:** A user replaces a synced file with a link to an equal file, or moves it away and leaves a link. After a `chmod` of the source, `sync` changes the mode of the linked file, with exit code 0.

**Cause:** The records accept another inode with equal attributes and contents, for exFAT, and the file then counted as created by a sync.

**Fix:** In a mount of a grid, such a file counts as merely found, so it gets other properties only by being replaced.

**Cost:** That replacement copies the file once.

**Test:** `sync_to_a_mount_changes_no_link_that_has_replaced_its_copy`.

**Second fix:** A link to the moved copy has its inode number. Replacing every file would make each `chmod` a copy that ends links and versions. So a mount's directory now answers `getxattr` for `user.truckee.link.NAME`
if that entry is a link, and `sync` asks before it changes properties in place. The file cannot have the attribute, since all its names share one inode.

**Its cost:** One lookup for each file whose properties change. A name of over 237 bytes fits no attribute name, so that file is replaced.

**Its test:** `sync_to_a_mount_changes_no_link_to_its_moved_copy`.

**Remains:** SMB and NFS 3 do not pass that query on, and a mount of release 0.3.0 does not answer it. Expected failure: `sync_to_an_export_changes_no_link_to_its_moved_copy`.
