# `sync` stores wrong bytes

Found by a model tester (field reports and backup).

**Symptom.** No run copied a store to a mapped page that was already dirty. Different files with equal inode numbers became links. A former link showed the new bytes of its owner, and a former hard link got its mode.

**Cause.** Only the first store to a clean page sets the times. Identity was the device and inode number alone. Only links that the source lacks were detached, and none with `--delete`. The shortcut for attributes skipped the check for other names.

**Fix.** `sync_file_range` write-protects the pages before each read. Names share a file only if their sizes and times are equal too. Every link whose name does not share the file in the source is detached before the update. The shortcut has the check.

**Options.** `fdatasync` would flush the disk for each file, and could make a mount commit an unfinished save. On tmpfs even a new mapping can store without a fault, so a check for open writers would not do, and the record of such a file includes a digest of its contents. So does that of a file on an overlay, since [314](314-three-variants-in-sync-and-restore.md).

**Cost.** A new source file is written to its disk before it is copied. Every run reads all files on tmpfs. The first update lists the destination for links, now also with `--delete`, and a link that is then deleted is copied first.

**Tests.** `later_store_to_a_dirty_mapped_page_is_synced`, `different_files_with_equal_inode_numbers_stay_different`, `former_link_never_shows_the_new_bytes_of_its_owner`, `new_mode_does_not_reach_a_former_hard_link`. Also `later_store_to_a_mapped_page_of_tmpfs_is_synced` and `later_store_to_a_mapped_page_of_an_overlay_is_synced`.
