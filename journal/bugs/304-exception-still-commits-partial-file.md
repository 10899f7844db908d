# 304. An exception still commits a partial file (partly fixed)

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 269.

**Symptom.** The old contents were replaced after an exception in `with fsspec.open(url, "w").open()` or `with io.TextIOWrapper(stream)`, after `tell` on fsspec's text file, at a `close` in a `finally` around a `ZipFile`, and when `numpy.savez` raised.

**Cause.** The wrappers of `io` are written in C, so their `__exit__` and `tell` leave no frame. `savez` closes its archive outside any `__exit__`. `close` ignored the library's skipped `flush`.

**Fix.** `close` discards while that exception is still being handled, or the one that reports it. A call whose direct caller is at the instruction `WITH_EXCEPT_START` comes from such an `__exit__`, and discards. The `flush` of `zipfile` commits nothing while an exception is being handled.

**Failed attempts.** Reporting the discarded changes at a compressor's `flush` first made `sys.exit(0)` in `with fsspec.open(url, "w")` commit: the report is a new exception, which `close` did not recognize. `contextlib.closing` around a `ZipFile` had that fault already.

**What remains.** `tell` and `truncate` of a wrapper that is not the package's own commit. They reach the file as the same call, from the same instruction, as the program's `flush`.
Committing fsspec's files only at `close` would fix them, but a log's `flush` would then not be durable. Replacing the methods of fsspec's class would change every other file system in the process.

**Cost.** An archive that an exception's handler writes is committed when its file is flushed or closed.

**Tests.** The tests about exceptions and exits in `test_commit_points.py`. `test_exception_discards_the_text_of_every_fsspec_url` is an expected failure with `tell`.
