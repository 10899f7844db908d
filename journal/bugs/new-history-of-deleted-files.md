# A move dropped a deleted file's history

**Found by.** Two model testers.

**Symptom.** After a deleted file's servers were drained, `resolve` could no longer decide a recent write to it.

**Cause.** Only a catch-up copied the earlier roots, and a deleting root needs no catch-up.

**Fix.** A target, and a share that skips to a deletion, copy the history too.

**What failed.** Nothing.

**Cost.** A deleted file's move copies up to 16,384 roots.

**Test.** `history_of_a_deleted_file_moves_with_it` in the manager's scenarios.
