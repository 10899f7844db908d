# 418. An `open` after the rewrite's commit skipped the error of bug 412

**Found by** a model tester of the fix of [bug 412](412-archive-under-a-lock-cuts-a-file.md). No release has it.

**Symptom.** Under a lock, `stat` timed out and showed 5,000 bytes. The writer closed, and the program then read 5,000 of the 9,000 new ones.

**Cause.** The kernel's requests go through `open_file_until`, which repeated every `open` after `EBUSY` if the file had no holder. The test of 412 had called the function below it.

**Fix.** Only a truncation is repeated, as that function's documentation had said.

**Cost.** None.

**Test.** `holder_that_has_seen_the_old_size_fails_one_open_of_the_new_contents` now calls `open_file_until`.
