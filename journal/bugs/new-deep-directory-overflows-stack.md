# Dropping the handle of a deep directory overflowed the stack

**Found by.** A model tester, from reading the code.

**Symptom.** The process aborts. The test shows it at depth 1,000 on a stack of 32 KiB; a default stack needs tens of thousands.

**Cause.** A handle owns its parent's handle, so the last drop recursed once for each ancestor.

**Fix.** `SharedDirectory` releases its ancestors in a loop.

**What failed.** The first test passed without the fix, because the handle cache kept the last 256 directories alive.

**Cost.** None.

**Test.** `scale::handle_of_a_deep_directory_is_dropped_without_recursion` in `truckee-directory`. It aborts without the fix.
