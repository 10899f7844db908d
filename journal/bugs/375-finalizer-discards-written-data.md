# 375. A Python finalizer silently discarded written data

**Found by** a model reviewer, and a model tester of the fixes of reads and Python, as a regression from the fixes of bugs 355 and 357.

**Symptom.** A program exited with 0, and its file kept the old contents. The unclosed object was entered and never exited, as in an `ExitStack`, or had an attribute that referred to it.

**Cause.** The finalizer took every entered object for one whose `__exit__` had failed. The late finalizer held the object's attributes, so such a reference kept it alive.

**Fix.** `__exit__` sets that mark itself. An object with any attribute that is not on the package's own list is closed at once.

An object in an attribute of `sys` did not commit either, which was [bug 397](397-unclosed-file-is-lost-at-exit.md).

**Cost.** None.

**Test.** `test_entered_or_annotated_file_commits_at_the_exit`.
