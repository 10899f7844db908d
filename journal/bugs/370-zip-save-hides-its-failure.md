# 370. A zip save into an unclosed file object hid its failure

**Found by** a model tester of the fixes of saves and Python, as a regression from the fix of bug 304.

**Symptom.** `with ZipFile(path.open("wb"), "w")` raised nothing after a conflict or in an outage. The error was only printed, and the program exited with 0.

**Cause.** The `flush` of `zipfile` had stopped committing, to protect a failed `numpy.savez`. That left the commit to the finalizer, which cannot raise.

**Fix.** It commits again, unless an exception is being handled.

**Cost.** None.

**Test.** `test_archive_in_an_unclosed_file_raises_its_conflict`.
