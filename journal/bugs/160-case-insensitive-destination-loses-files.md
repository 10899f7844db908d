# A case-insensitive destination loses files

Found by a model tester (field reports).

**Symptom.** After `Shots` was renamed to `shots`, `sync --delete` to exFAT deleted that tree. Of `Wood.exr` and `wood.exr`, `sync` and `cp -r` kept one. Both exited with 0.

**Cause.** Names were paired by their bytes, while the disk resolved the new name to the old entry.

**Fix.** `sync` renames an entry to which a new name in another case resolves. A name that resolves although the listing lacks it is a collision, and fails. `cp` compares the listing with the copied names after each directory.

**Options.** Inode numbers do not identify an entry on such disks, so the check reads the listing. It does not depend on the rules of the disk, and so also covers Unicode normalization; only the rename needs to fold case.

**Cost.** One more listing for each local directory of `cp`. A renamed entry loses its records, so if it has also changed, it needs `--force`.

**Tests.** `case_insensitive_disk_follows_renames_and_refuses_collisions`.
