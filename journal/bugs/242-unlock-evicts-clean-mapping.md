# An unlock drops the clean pages of other mappings (open)

**Found by.** A model tester of the mount's latest fixes. Rank 3, a regression of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** Ten scans of a writable mapping of 32 MiB take 4 to 6 s instead of under 1 s, if a SQLite commit follows each.

**Cause.** The mount cannot see which pages are dirty. It makes Linux write them back by invalidating the whole inode.

**Options.** Skipping mappings at a byte-range unlock would give the next holder of such a lock old data. A fix needs a write-back without an invalidation.

**Test.** The expected failure `unlock_keeps_the_clean_pages_of_another_mapping` in `publications.rs`.
