# A removed lock file kept a link count of 1

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** Python's `filelock` had two holders on two mounts: 100 locked increments gave 58.

**Cause.** The holder removes the lock file, and a waiter starts again if `fstat` shows `st_nlink` 0. Only a removal on the same mount set that.

**Fix.** `fstat` checks the file's entry beside its attributes. If that is gone, the directory's trash tells a removal from a rename. The search starts at the removals of the last 10 s. Its result is kept until the next lock or lookup.

**Options.** A mark in the file would cost each removal a further commit, and a read capability could not set it. Reporting 0 for every lost entry would be wrong after a rename; a mount of a read capability does that, because it cannot read the trash. A file that is moved to another directory and then removed still reports 1: the first directory does not record where an entry went, and may lack the capability to say so.

**Cost.** No round trip under the directory's cache lease, and otherwise one in parallel. The first `fstat` after another machine's rename reads the whole trash. `fstat` now fails if the directory is unavailable.

**Test.** `link_counts.rs`. Expected failure: `link_count_is_0_after_a_removal_from_another_directory`.
