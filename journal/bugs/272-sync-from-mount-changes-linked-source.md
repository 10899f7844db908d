# `sync` from a mount changed what its source links to

Found by a model tester (backup).

**Symptom.** The source was a path in a mount, and had a link into the destination. `sync` overwrote or trashed that link's target.

**Cause.** Only a source on the grid recorded the files of its links. A mount shows a linked file as an ordinary one.

**Fix.** The search records the inode number of each file of a source in a FUSE file system, and of each linked directory. They identify the grid's files.

**Cost.** 8 bytes and a hash table's overhead for each such file. A destination in a mount is not compared with the links of a source on the grid.

**Test.** `sync_from_a_mount_changes_nothing_that_its_source_links_to`.
