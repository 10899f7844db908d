# A mapping that is first read after a save has the old length and the new bytes (open)

**Found by.** A model tester.

**Symptom.** A program maps a file, another mount saves it, and the program then reads the mapping. It gets the new version cut or padded to the
old length, or `SIGBUS` if the file has shrunk.

**Cause.** Linux sends no request for `mmap`, so the first page read fixes the version.

**Fix.** None.

**What failed.** Each `fstat` pinned its version for the inode's pages. The mapping then showed the old version whole. But most programs call
`fstat` at each `open`: a `sendfile` after an acknowledged save returned the old bytes, where it now returns the new ones, and 920 idle descriptors
used up the file's pins, so that `get` exited with 4. The first cannot be avoided. `fstat`, `mmap`, a save and a fault send the same requests as
`fstat`, a save and `sendfile`.

**Cost.** None.

**Test.** `mappings::untouched_mapping_shows_one_version` in `crates/cli/tests/mount` is an expected failure.
