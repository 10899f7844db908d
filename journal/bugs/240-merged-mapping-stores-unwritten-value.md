# A merged mapping stored values that nobody wrote

**Found by.** A model tester of the mount's latest fixes. Rank 1, a regression of [133](133-mapped-store-is-dropped.md).

**Symptom.** Two machines stored 1 and 256 into one element of a `numpy.memmap`. Both flushes succeeded, and the element was 257. Two equal increments counted as one.

**Cause.** The merge took the bytes that differed from the page's origin for the stored ones. A store also covers bytes that it leaves unchanged.

**Fix.** A stale write-back is accepted only if the latest version still has the origin of its pages. Otherwise it goes to the recovery directory, and `msync` fails with `ESTALE`.

**Options.** Merging aligned words would still mix records and lose equal increments.

**Cost.** A store is refused if another machine has changed any byte of its page, or appended to it. Without `msync`, only the log reports that.

**Test.** `closed_mappings.rs`: `store_is_refused_after_a_remote_write_of_its_page`.
