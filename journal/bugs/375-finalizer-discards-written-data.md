# 375. A Python finalizer silently discarded written data

**Found by** a model reviewer, and a model tester of the fixes of reads and Python, as a regression from the fixes of bugs 355 and 357.

**Symptom.** A program exited with 0, and its file kept the old contents. The unclosed object was entered and never exited, as in an `ExitStack`, or had an attribute that referred to it.

**Cause.** The finalizer took every entered object for one whose `__exit__` had failed. The late finalizer held the object's attributes, so such a reference kept it alive.

**Fix.** `__exit__` sets that mark itself. An object with any attribute that is not on the package's own list is closed at once.

**What remains.** An object that only an attribute of `sys` refers to does not commit, as before those fixes. It is the test's expected failure. The interpreter clears `sys` last, when the globals of the package, of `os` and of `contextlib` are already `None`, so no finalizer in Python can run its commit.
An `atexit` handler runs early enough, but before wrappers have flushed, and beside daemon threads that are in the middle of a save. It would publish partial files.

**Cost.** None.

**Test.** `test_entered_or_annotated_file_commits_at_the_exit`.
