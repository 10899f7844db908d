# Three variants of fixed bugs in `sync` and `snapshot restore`

**Found by:** a model tester of the fixes of trees.

| Variant of | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| [167](167-sync-stores-wrong-bytes.md) | `sync` missed a store through a mapping on an overlay whose upper directory is on tmpfs | Only files with `TMPFS_MAGIC` were hashed, and `fdatasync` does nothing there | An overlay's files are hashed too. Dropping their `fdatasync` caused [bug 373](373-sync-stores-torn-mapped-file.md) | Every run reads all source files on an overlay. The first one also compares their copies |
| [255](255-bulk-command-replaces-locked-link.md) | `sync --delete` removed a directory that has a locked link | The check walked only owning entries | It lists the leases of linked regular files too | One request for each link below a removed or moved directory. An unavailable linked file prevents that change |
| [282](282-restore-succeeds-in-trash.md) | `snapshot restore` by the alias of a file that `rm` had removed exited with 0, and the purge deleted the file | An unlinked file has no mark, and no file records its directory | The restore searches the trash that the schedules of the user's aliases list, and fails if it finds the file | A restore of a file by its capability reads those trash lists and the removed trees |

**Tests:** `later_store_to_a_mapped_page_of_an_overlay_on_tmpfs_is_synced`, `sync_deletes_no_directory_above_a_locked_link`, `restore_by_the_alias_of_a_removed_file_fails_until_it_has_left_the_trash`.

**Open:** The search misses a file that was removed through a root for which the user has no alias. Only a mark on the file could show that. It would make every `unlink` a transaction that needs the file's servers,
and its version would fail the conditional commits of programs that keep an unlinked file open. A mark after the removal is lost in a kill, and `rm -r` would have to write to every file.
Expected failure: `restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge`.
