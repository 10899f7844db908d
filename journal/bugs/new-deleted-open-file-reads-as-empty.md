# A deleted open file appeared empty

**Found by:** a model tester.

**Symptom:** After another client's `delete`, `fstat` gave the size 0 and `sendfile` copied nothing, with no error.

**Cause:** The empty attributes that kept a dangling link removable also answered for open descriptors.

**Fix:** `fstat` fails with `ESTALE`, and a lookup of a link gets another inode, so the open one keeps its size.

**What failed:** Nothing.

**Cost:** None.

**Test:** `mappings::deleted_open_file_does_not_appear_empty` in `crates/cli/tests/mount`.
