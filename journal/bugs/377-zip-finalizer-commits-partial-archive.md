# 377. The finalizer of a `ZipFile` committed a partial archive

**Found by** a model tester of the fixes of reads and Python, after the fix of [bug 370](370-zip-save-hides-its-failure.md) had brought it back.

**Symptom.** Inside a file object's `with` block, a program dropped an unclosed `ZipFile` and then raised. A valid but incomplete archive replaced the file.

**Cause.** The archive's finalizer closes it, and that flushes the file.

**Fix.** That `flush` commits nothing. A finalizer could not have raised its failure anyway.

**Cost.** None.

**Test.** `test_finalizer_of_an_archive_leaves_the_commit_to_its_file`.
