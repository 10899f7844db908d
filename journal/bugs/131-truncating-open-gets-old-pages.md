# An `O_TRUNC` save got the old contents' mapped pages

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** A save of 3 bytes stored 4 to 11 MB: those bytes, zeros and old pages. Another process's `msync` had begun just before the `open`.

**Cause.** The mount assumed that Linux holds back write-backs during every truncation. Without `writeback_cache` it does not for an atomic `O_TRUNC`, so queued pages joined the rewrite and extended it.

**Fix.** The `open` writes the mappings back before it starts the rewrite, leaves the old bytes out of later write-backs, and drops the pages before it returns. During the rewrite every write-back is also cut at the file's size, since no store can extend a file.

**Options.** The cut alone would let an old first page overwrite the new bytes. Without the first write-back, a dropped rewrite would also lose the earlier stores.

**Cost.** Two invalidations for an `O_TRUNC` of a mapped file.

**Test.** `truncating_open_discards_the_earlier_stores_into_a_mapping`.
