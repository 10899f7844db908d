# Dropped bytes stayed in the page cache

**Found by.** A model tester.

**Symptom.** After `ENOSPC`, another program's mapping and `sendfile` returned the refused bytes, even under a lock.

**Cause.** The pages still counted as those of the current version, so nothing invalidated them.

**Fix.** A drop invalidates the file's pages as soon as no failed descriptor has a mapping, and at the next lock in any case.

**What failed.** Invalidating at each refused page was rejected: every further dirty page would be refused and start another
invalidation, each on a blocking thread.

**Cost.** None.

**Test.** `drops::dropped_bytes_leave_the_page_cache_with_their_writer`.
