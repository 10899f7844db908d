# A concurrent `stat` froze a mapping on one mount

**Found by.** A model tester.

**Symptom.** A read-only mapping stopped showing the writes of other processes on its mount, with no other client.

**Cause.** A lookup fetched the size before a local append and was answered after it. The different size counted as another version, so later
writers got a new inode.

**Fix.** A lookup leaves an inode only if another client has changed the file since its pages or since the lookup's version.

**What failed.** Nothing.

**Cost.** None.

**Test.** `mappings::mapping_follows_local_writes_during_lookups_by_another_thread` in `crates/cli/tests/mount`.
