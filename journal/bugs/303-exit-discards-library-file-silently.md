# 303. `sys.exit(0)` discarded a file of h5py or `zipfile` silently

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 269.

**Symptom.** The program exited with 0 and saved nothing. Writes after a handled exception were dropped at garbage collection too.

**Cause.** The library's skipped `flush` reported nothing, and its mark outlasted later writes.

**Fix.** That `flush` raises the same error as the file object's own `with` block, and a later write clears the mark.

**Cost.** None.

**Test.** `test_successful_exit_reports_the_discarded_file_of_a_library` and `test_write_after_a_handled_exception_of_a_library_is_committed`.
