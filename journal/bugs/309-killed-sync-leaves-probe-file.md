# A killed first `sync` leaves its probe file on the grid

**Found by:** a model tester of the fixes of trees, in the probe for overlaps through exports.

**Symptom:** A `sync` is killed while its probe file exists. Every later `sync --delete` refuses `.truckee-partial-*`, and exits with 3, or with 1 if it has changed anything else. Any empty directory in the source causes the probe if the destination is empty.

**Cause:** `export_probe.rs` creates the file on the grid, and `remove_temporary_files` cleans only local directories.

**Fix:** An empty file with that prefix and no tag counts as written by a sync, so `--delete` moves it to the trash with the usual checks. One with contents is still refused.

**Options:** Removing it in every run would take the probe of a concurrent first sync. A tag would miss the probes that already exist.

**Cost:** None. The empty file stays until a run has `--delete`.

**Test:** `sync_removes_the_probe_file_of_a_killed_run`. A kill cannot be timed reliably, so the test creates the file itself.
