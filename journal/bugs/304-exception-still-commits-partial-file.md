# 304. An exception still commits a partial file (partly fixed)

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 269.

**Symptom.** The old contents were replaced after an exception in `with fsspec.open(url, "w").open()` or `with io.TextIOWrapper(stream)`, after `tell` on fsspec's text file, at a `close` in a `finally` around a `ZipFile`, and when `numpy.savez` raised.

**Cause.** The wrappers of `io` are written in C, so their `__exit__` and `tell` leave no frame. `savez` closes its archive outside any `__exit__`. `close` ignored the library's skipped `flush`.

**Fix.** `close` discards while that exception is still being handled, or the one that reports it. A call whose direct caller is at the instruction `WITH_EXCEPT_START` comes from such an `__exit__`, and discards. The `flush` of `zipfile` commits nothing while an exception is being handled.

**Failed attempts.** Reporting the discarded changes at a compressor's `flush` first made `sys.exit(0)` in `with fsspec.open(url, "w")` commit: the report is a new exception, which `close` did not recognize. `contextlib.closing` around a `ZipFile` had that fault already.

**fsspec's text wrapper.** `fsspec.open` has no hook for its class. Its constructor calls the file's `seekable`, which makes that one instance the package's own wrapper. Its `tell`, `seek` and `truncate` then commit nothing.
Committing fsspec's files only at `close` would have made a log's `flush` not durable. Replacing the methods of fsspec's class would change every other file system in the process.

**What remains.** `tell` and `truncate` of a program's own `io.TextIOWrapper` commit. They reach the file as the same call, from the same instruction, as the program's `flush`. The class of that instance cannot be changed, and its constructor has no frame.
An object that is never closed commits after an exception too, as a local file does.

**Cost.** An archive that an exception's handler writes is committed when its file is flushed or closed.

**Tests.** The tests about exceptions and exits in `test_commit_points.py`. The expected failures are `test_exception_discards_the_text_of_an_io_wrapper_after_tell` and `test_exception_discards_the_changes_of_an_unclosed_file`.
