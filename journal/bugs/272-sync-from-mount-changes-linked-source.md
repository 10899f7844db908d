# `sync` from a mount changed what its source links to

Found by a model tester (backup).

**Symptom.** The source was a path in a mount, and had a link into the destination. `sync` overwrote or trashed that link's target.

**Cause.** Only a source on the grid recorded the files of its links. A mount shows a linked file as an ordinary one.

**Fix.** The search records the inode number of each file of a source in a FUSE file system, and of each linked directory. They identify the grid's files.

**Cost.** 16 bytes and a hash table's overhead for each such file.

**Test.** `sync_from_a_mount_changes_nothing_that_its_source_links_to`.

**Second fix.** A destination in a mount was still not compared with the links of a source on the grid. Both sides now use one key, which is derived from the inode number. A file's key has all 62 bits: with 44, a million files on each side would have caused a false refusal in one tree of 18. Test: `sync_to_a_mount_changes_nothing_that_its_source_links_to`.
