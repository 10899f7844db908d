# A directory link's target hid a renamed directory

**Found by:** a model tester.

**Symptom:** A directory could be renamed to `.truckee-link.NAME` beside the link `NAME`, and no path then led to it.

**Cause:** Lookups resolve that name to the link's target, but the rename stored a real entry.

**Fix:** The rename fails with `EBUSY`.

**What failed:** Nothing.

**Cost:** None.

**Test:** `identities::rename_does_not_take_the_target_name_of_a_directory_link` in `crates/cli/tests/mount`.
