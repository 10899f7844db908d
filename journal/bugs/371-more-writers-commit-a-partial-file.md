# 371. `to_excel` and an `ExitStack` commit a partial file after an exception (open)

**Found by** a model tester of the fixes of saves and Python, as further cases of [bug 328](328-pandas-commits-partial-file.md). No fix was built.

**Symptom.** A failed `DataFrame.to_excel(url)` replaces the file, and so does an exception in an `ExitStack` that holds an `io.TextIOWrapper`. The old contents stay as a version.

**Cause.** pandas closes its writer in a `finally`, and the stack's `__exit__` belongs to `contextlib`. Both make the same calls as a handler that saves a report, or a callback that flushes a log, and those must commit.

**Expected failure.** `test_exception_discards_the_text_of_a_wrapper_in_an_exit_stack`.
