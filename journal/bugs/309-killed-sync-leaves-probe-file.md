# A killed first `sync` leaves its probe file on the grid

**Found by:** a model tester of the fixes of trees, in the probe for overlaps through exports. **Open;** no fix has been built yet.

**Symptom:** A `sync` is killed while its probe file exists. Every later `sync --delete` refuses `.truckee-partial-*`, and exits with 3, or with 1 if it has changed anything else. Any empty directory in the source causes the probe if the destination is empty.

**Cause:** `export_probe.rs` creates the file on the grid, and `remove_temporary_files` cleans only local directories.

**Next to try:** Clean the grid's directories too, or give the probe file a sync tag.

**Expected failure:** `sync_removes_the_probe_file_of_a_killed_run` in `crates/cli/tests/sync/open_bugs.rs`. A kill cannot be timed reliably, so the test creates the file itself. A fix by a tag must add that tag there.
