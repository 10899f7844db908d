# `ln -sfn` could not replace a directory link

**Found by:** a model tester.

**Symptom:** The rename failed with `EISDIR`, although the mount shows the link as a symbolic link.

**Cause:** The directory layer treated the link as its directory.

**Fix:** A change whose precondition names the linked directory may replace the link with any entry. The mount uses that.

**What failed:** Nothing.

**Cost:** None.

**Test:** `identities::symbolic_link_replaces_a_directory_link` in `crates/cli/tests/mount`.
