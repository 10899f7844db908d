# `sync` refuses unchanged files after a remount, and runs out of descriptors

Found by a model tester (field reports).

**Symptom.** After a remount of exFAT, 18 of 20 unchanged copies were conflicts. With 1,024 descriptors, 198 of 1,200 directories with links failed in every run.

**Cause.** Records had to match the inode numbers of the file and its directory. Each directory with a link kept its log open until the end.

**Fix.** A file whose contents and attributes match a record of its path is unchanged. A deferred directory closes its log, and opens it again.

**Cost.** After such a remount, each copy is read once.

**Tests.** `copies_with_new_inode_numbers_are_no_conflict`, `directories_with_links_hold_no_descriptors`.
