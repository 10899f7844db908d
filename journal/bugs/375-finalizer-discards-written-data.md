# 375. A Python finalizer silently discarded written data

**Found by** a model reviewer, and a model tester of the fixes of reads and Python, as a regression from the fixes of bugs 355 and 357.

**Symptom.** A program exited with 0, and its file kept the old contents. The unclosed object was entered and never exited, as in an `ExitStack`, or had an attribute that referred to it.

**Cause.** The finalizer took every entered object for one whose `__exit__` had failed. The late finalizer held the object's attributes, so such a reference kept it alive.

**Fix.** `__exit__` sets that mark itself. An object with a public attribute of the program's is closed at once.

**What remains.** Such a reference in an attribute whose name starts with `_` still keeps the object from committing at the exit. An object in an attribute of `sys` does not commit either, as before those fixes; that was not traced. Both are expected failures of the test.

**Cost.** None.

**Test.** `test_entered_or_annotated_file_commits_at_the_exit`.
