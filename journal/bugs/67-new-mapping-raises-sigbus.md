# A new mapping raised `SIGBUS` inside the size from `fstat`

**Found by:** the model tester `admitted`.

**Symptom:** One thread kept a mapping of an old version. After another client had rewritten and enlarged the file, a second thread mapped an earlier
descriptor, and crashed past the old size.

**Cause:** Linux keeps one size for an inode, which must stay that of the retained pages. `fstat` reported the new one.

**Fix:** Partly fixed. If the calling process has read the retained pages, `fstat` fails with `ESTALE`, and the log tells it to open the file again. A
process that has not still gets the new size and the fault.

**What failed:** The mount cannot give that descriptor the new version: raising the size mixes the first mapping, and reporting the old size truncates
a `read`. Failing every such `fstat` would break programs that only follow the file with `read`, whenever another program maps it.

**Cost:** Such an `fstat` fails even if no mapping was to follow.

**Test:** `versions::fstat_fails_while_its_process_retains_pages_of_another_size` in `crates/cli/tests/mount`.
`versions::new_mapping_has_the_size_from_fstat_while_another_process_retains_pages` is expected to fail.
