# `sync` from an overlay or tmpfs stored a torn copy of a mapped file

**Found by:** a model tester of the fixes of trees. On overlays, the fix of [bug 314](314-three-variants-in-sync-and-restore.md) caused it.

**Symptom:** A program stored into a mapping during the upload. `sync` exited with 0, and the copy had a state that the file never had.

**Cause:** Stores into dirty pages set no time, and an overlay's files no longer got an `fdatasync`. The digest that replaced it was computed only before the attempt.

**Fix:** Overlays get the `fdatasync` again. On them and on tmpfs, the source is hashed again before the commit, and a difference causes another attempt.

**Options:** A digest of the uploaded bytes alone would miss the ranges that an update skips.

**Cost:** A changed file over 256 KiB on those file systems is read once more. On tmpfs, a store that is undone between the two digests is still missed.

**Tests:** `mapped_stores_during_a_sync_from_an_overlay_tear_no_copy`, `mapped_stores_during_a_sync_from_tmpfs_tear_no_copy`.
