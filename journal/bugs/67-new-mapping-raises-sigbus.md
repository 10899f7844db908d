# A new mapping raised `SIGBUS` inside the size from `fstat`

**Found by:** the model tester `admitted`.

**Symptom:** One thread kept a mapping of an old version. After another client had rewritten and enlarged the file, a second thread or process mapped
an earlier descriptor, and crashed past the old size.

**Cause:** Linux keeps one size for an inode, which must stay that of the retained pages. `fstat` reported the new one.

**Fix:** That `fstat` fails with `ESTALE` in every process, and the log tells it to open the file again. If no open descriptor has read a page, the
pages move instead. The first `fstat` of the opening thread waits for that, until 5 s after the `open`.

**What failed:** The first version failed that `fstat` too. In `versions::each_way_to_copy_a_file_gives_one_version`, `cp` and `cat` then exited with
"Stale file handle" within seconds, whenever a commit fell between their `open` and their `fstat`. Up to that reply they send the same requests as a
program that maps the file next. A frozen size was tried: that `fstat` returned the 9,000 bytes of the retained pages. The mapping was then whole, but a `pread` of that size returned 9,000 of the new version's 20,000 bytes, so a crash became a silently cut document. Raising the kernel's size would mix the first mapping.

**Cost:** Such an `fstat` fails even if no mapping was to follow.

**Test:** The two `versions::fstat_fails_while_` tests in `crates/cli/tests/mount`, and `mapped_pages::fstat_gives_no_size_that_a_mapping_would_lack`
in `crates/mount/tests/simulated`. `first_fstat_after_an_open_gives_no_size_that_a_mapping_would_lack` beside it failed before the wait was added.
