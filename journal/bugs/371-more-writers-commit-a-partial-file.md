# 371. `to_excel` and an `ExitStack` committed a partial file after an exception

**Found by** a model tester of the fixes of saves and Python, as further cases of [bug 328](328-pandas-commits-partial-file.md).

**Symptom.** A failed `DataFrame.to_excel(url)` replaced the file, and so did an exception in an `ExitStack` that held an `io.TextIOWrapper`. The old contents stayed as a version.

**Cause.** pandas closes its writer in a `finally`, and the stack's `__exit__` belongs to `contextlib`. Neither was recognized as a cleanup.

**Fix.** `is_cleanup_frame` is the one test for all of them. It now also accepts an `__exit__` of `contextlib` that is the direct caller and has the exception as an argument, and a `close` of a listed package that the same package calls from the frame that handles the exception.
A program's callback has a frame of `contextlib`'s wrapper in between, so it still commits. Only the arguments of an `__exit__` count, because `ExitStack` keeps an enclosing handler's exception in a local variable.

**Options.** One rule without a list would be to publish nothing while an exception is being handled that began after the `open`. It would discard the partial results that a program saves on purpose after `KeyboardInterrupt`, and a log that a `finally` closes.

**A side effect.** h5py keeps calling its file while an exception is pending, which works only while the interpreter's method cache has those methods. The longer search evicted them in 5 of 60 runs, and an `AttributeError` then replaced the `SystemExit` with its message.
That message is now printed before the exit is raised, and appeared in 60 of 60 runs.

**Cost.** `contextlib.closing` discards the unflushed changes at an exception, as the file's own `with` does. The tests need `openpyxl`.

**Tests.** `test_exception_discards_the_text_of_a_wrapper_in_an_exit_stack`, `test_exception_discards_the_changes_in_a_closing_block`, `test_exception_handler_saves_through_contextlib` and `test_failed_workbook_of_pandas_is_discarded`.
