# Three variants of fixed bugs in `sync` and `snapshot restore`

**Found by:** a model tester of the fixes of trees. **Open;** no fix has been built yet.

| Variant of | Symptom | Cause | Next to try |
|---|---|---|---|
| [167](167-sync-stores-wrong-bytes.md) | `sync` misses a store through a mapping on an overlay whose upper directory is on tmpfs | `mappings.rs` hashes only files with `TMPFS_MAGIC`, and `fdatasync` does nothing there | Hash an overlay's files too, which reads them in every run |
| [255](255-bulk-command-replaces-locked-link.md) | `sync --delete` removes a directory that has a locked link | `check_owned_files` walks only owning entries | Check the leases of linked regular files in that walk |
| [282](282-restore-succeeds-in-trash.md) | `snapshot restore` by the alias of a file that `rm` has removed exits with 0, and the purge deletes the file | An unlinked file has no mark | Mark it without refusing its writes, which costs a commit for each removal. Until then, the manual could state the limit |

**Expected failures:** `sync_deletes_no_directory_above_a_locked_link` and `restore_by_the_alias_of_a_removed_file_fails_or_outlasts_a_purge` in `crates/cli/tests/sync/open_bugs.rs`.
The overlay has no test: it needs the privilege to mount, and an expected failure cannot be skipped at run time.
