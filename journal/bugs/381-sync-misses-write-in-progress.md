# `sync` missed a write that was in progress while it read the file

**Found by:** a model tester of the operator's tools.

**Symptom:** One `write` to a source file on ext4 stalled for over 20 ms. A sync in that time stored the old bytes, and every later one reported no change.

**Cause:** Linux sets the times when the call begins, and a buffered read on ext4 does not wait for it. The record had the final fingerprint.

**Fix:** Before it reads a file, `sync` calls `lseek` with `SEEK_DATA`, which takes the inode's lock on ext4. Comparing every recently changed file again in the next run was not built: it needs a new field in each record, and any period is a guess.

**Cost:** One call for each file that is read. The sync waits as long as the write does.

**Remains:** A direct or asynchronous write need not hold that lock, and neither does one on another client of a network file system. The expected failure for the last is `write_that_is_in_progress_behind_an_export_is_copied`.

**Test:** `write_that_is_in_progress_during_a_sync_is_copied`.
