# 327. A Python reader reported discarded changes

**Found by** a model tester of the connectors, as a regression from the fix of bug 303.

**Symptom.** `sys.exit(0)` inside `with fsspec.open(url)` exited with 1, and closing a generator that read such a file raised an error.

**Cause.** `flush` reported without asking whether there were changes, and closing a reader flushes.

**Fix.** `flush` and `__exit__` share that condition.

**Cost.** None.

**Test.** `test_successful_exit_succeeds_without_changes`.
