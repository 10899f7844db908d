# A pinned descriptor missed its own mount's rewrite, and outlasted a lock

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** With `--pin`, `ffmpeg -movflags +faststart` copied the previous render into the new movie and exited with 0. Read-only SQLite returned rows of a transaction that was rolled back.

**Cause.** The `open` pinned the stored version, which lacks an unfinished rewrite and the stores into mappings. A lock left the pin at the version of the `open`, which may be from the middle of a transaction.

**Fix.** The `open` first commits mapped stores, through the same `publish_changes` as a rename and an unlock. During a rewrite it pins nothing.
A lock that finds other contents makes its descriptor's reads fail with `ESTALE`. Cached reads send no `READ`, so the inode's attributes are no longer cached, and the `GETATTR` before each read fails for that handle.

**Options.** Ending the rewrite at the `open` would publish half of a movie. Moving the pin would change the pages of the inode's other descriptors. Failing the lock would break `flock FILE COMMAND`, which opens its file read-only and never reads it.

**Cost.** A long-lived read-only SQLite connection on a pinned mount fails after another machine's commit, where it read an old state. Pages that a mapping or `sendfile` finds cached still have the pinned version.

**Test.** `pinned_files.rs`, and `cached_read_under_a_lock_fails_if_its_pin_is_outdated` on a real mount.
