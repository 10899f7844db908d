# After a downgrade, `sync` overwrote a local file without `--force`

**Found by:** a model tester of the operator's tools.

**Symptom:** This release synced to a local directory, where a user then created a file. Release 0.3.0 replaced it with the source's file of that name, and exited with 0.

**Cause:** This release no longer needs the log entry that ends a directory, and had stopped writing it. Without it, 0.3.0 takes a run for the first one.

**Fix:** The log has that entry again, also after a compaction.

**Cost:** One byte for each directory.

**Test:** `finished_log_has_the_entry_that_release_0_3_needs`.
