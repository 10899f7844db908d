# Three variants of fixed bugs in `sync` and `snapshot restore`

**Found by:** a model tester of the fixes of trees.

| Variant of | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| [167](167-sync-stores-wrong-bytes.md) | `sync` missed a store through a mapping on an overlay whose upper directory is on tmpfs | Only files with `TMPFS_MAGIC` were hashed, and `fdatasync` does nothing there | An overlay's files are hashed too. Dropping their `fdatasync` caused [bug 373](373-sync-stores-torn-mapped-file.md) | Every run reads all source files on an overlay. The first one also compares their copies |
| [255](255-bulk-command-replaces-locked-link.md) | `sync --delete` removed a directory that has a locked link | The check walked only owning entries | It lists the leases of linked regular files too | One request for each link below a removed or moved directory. An unavailable linked file prevents that change |
| [282](282-restore-succeeds-in-trash.md) | `snapshot restore` by the alias of a file that `rm` had removed exited with 0, and the purge deleted the file | An unlinked file has no mark, and no file records its directory | The restore searches the trash that the schedules of the user's aliases list, and fails if it finds the file | A restore of a file by its capability reads those trash lists and the removed trees |

**Tests:** `later_store_to_a_mapped_page_of_an_overlay_on_tmpfs_is_synced`, `sync_deletes_no_directory_above_a_locked_link`, `restore_by_the_alias_of_a_removed_file_fails_until_it_has_left_the_trash`.

## A file that was removed through a root without an alias

**Symptom:** The search missed that trash, so the restore still exited with 0.

| Option | Verdict |
|---|---|
| A mark on the file | Not built. Every `unlink` would need the file's servers, and would fail the conditional commits of programs that keep the file open. A mark after the removal is lost in a kill |
| Refuse only files that a directory has created | Impossible. A file from `put` without a target has the same metadata |
| Refuse unless a live directory below an alias owns the file | Built. `--force` skips that search, but not the one of the trash |

**Cost:** Such a restore lists the trees of the aliases until it finds the file. A file without a directory, or in someone else's tree, now needs `--force`.

**Tests:** `restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge`, `restore_by_the_capability_of_a_file_outside_all_aliases_needs_force`.
