# An unlock dropped the clean pages of other mappings

**Found by.** A model tester of the mount's latest fixes. Rank 3, a regression of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** Ten scans of a writable mapping of 32 MiB took 4 to 6 s instead of under 1 s, if a SQLite commit followed each.

**Cause.** The mount cannot see which pages are dirty. It made Linux write them back by invalidating the whole inode.

**Fix.** A probe opens the inode with `FOPEN_KEEP_CACHE` and calls `fdatasync`, which the mount answers at once. The invalidation remains for an inode that the mount cannot reach or may not read.

**Options.** Skipping mappings at a byte-range unlock would give the next holder of such a lock old data. `sync_file_range` takes no inode lock, but before Linux 6.16 it does not wait for the mount's replies.
A rename holds that lock, so it still invalidates.

**Cost.** Two threads for each mapped inode at each unlock. An inotify watch on the file itself sees an `open`. Once stores have changed the modification time, Linux drops the pages at the next reply that shows it.

**Test.** `unlock_keeps_the_clean_pages_of_another_mapping` in `lock_files.rs`, on a real mount.
