# 306. Saves under a separate lock file retain no version after the first (open)

**Found by** a model tester of the fixes of retention and Python, as a variant of bug 154. No fix has been tried yet.

**Symptom.** A program keeps `data` open, and saves it four times under a lock on `data.lock`. Only the contents before the first save are retained.

**Cause.** That unlock flushes other files with `FlushScope::Ready`, which ends no save.

**Next to try.** End the saves of the unlocking processes' descriptors after that flush, also if nothing was buffered.

**Expected failure.** `second_save_under_a_lock_file_retains_the_first`.
