# 306. Saves under a separate lock file retained no version after the first

**Found by** a model tester of the fixes of retention and Python, as a variant of bug 154.

**Symptom.** A program kept `data` open, and saved it four times under a lock on `data.lock`. Only the contents before the first save were retained.

**Cause.** That unlock flushed other files with `FlushScope::Ready`, which ends no save.

**Fix.** The end of a write lock ends the saves through every descriptor of its holder, of a descendant and of an ancestor.

**Options.** Ending saves only in the files that the unlock flushes would miss one that the background commit has already taken, a second after its write.

**Cost.** A program that edits a file in place while it locks others retains that file's first 16 steps, and later ones after a pause of 1 s, as if it called `fsync`.
An unlock reads the ancestors of each process that has an unacknowledged overwrite on the mount.

**Tests.** `second_save_under_a_lock_file_retains_the_first`, `unlock_of_a_lock_file_ends_a_save_that_is_already_committed` and `unlock_by_an_unrelated_process_ends_no_save`.
