# The temporary file of a killed download kept `sync --delete` from removing its directory

**Found by:** a model tester of the operator's tools. It was a regression.

**Symptom:** After a killed download, the source lost that directory. Every later run refused to delete `.truckee-partial-*` in it, and exited with 3.

**Cause:** A file without a record is protected, and temporary files were removed only from directories that the source has.

**Fix:** The check of a removal recognizes them too.

**Cost:** None.

**Test:** `temporary_file_of_a_killed_download_is_removed_with_its_directory`.
