# `sync` to a path in a mount changed the properties of a link's file

**Found by:** a model tester of the operator's tools, as a variant of [bug 296](296-sync-to-mount-changes-linked-source.md).

**Symptom:** An entry of the destination was a link to a file with the source's bytes. Without `--force`, that file went from mode 600 to 666, although it was outside the destination or in the source.

**Cause:** A mount shows a link with a link count of 1, so `sync` changed the properties in place.

**Fix:** In a mount of a grid, it does that only for a file that a sync has created with the source's current contents. Any other is treated as a hard link: it is replaced by a new file, which needs `--force` if it has no record.
An equal file that a sync merely finds gets a different fingerprint in its record.

| Option | Why not |
|---|---|
| Change in place whatever has a record | An equal link gets a record, and the next `chmod` of the source reaches its file |
| Replace every file in a mount | A `chmod` would copy the file, and end its links and versions |
| Do so on every FUSE file system | exFAT never has the source's mode, so each run would copy everything |

**Cost:** A first sync over an equal copy in a mount needs `--force` where the properties differ, and then copies those files. A record from before this fix is not covered.

**Second fix:** An export of a mount has another file system type. `sync` now recognizes it as an NFS, SMB or FUSE directory that has `.versions`. Treating every such file system as a mount would make each first sync
over an equal copy on a NAS need `--force`. It costs a `statfs` for each compared file, and a lookup on those file systems. A stored directory of that name only causes a needless copy. An export of a mount with `--hide-versions` is not recognized.

**Test:** `sync_to_a_mount_changes_no_property_of_a_linked_file`.
The test for an export is `sync_to_an_export_of_a_mount_changes_no_property_of_a_linked_file`. It exports the mount with `bindfs`; SMB and NFS are not tested.
