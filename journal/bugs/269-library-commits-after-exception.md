# 269. A library's `with` block committed a partial file after an exception

**Found by** a model's audit of the journal, and a model tester of the connectors.

**Symptom.** An exception inside `with fsspec.open(url, "w")`, `with h5py.File(stream)` or `with ZipFile(stream)` replaced the file with what had been written so far.

**Cause.** Their `__exit__` ignores the exception, and calls `flush` or `close`. The file system's own text wrapper did the same.

**Fix.** `flush` and `close` look on the stack for an `__exit__` of those packages that has the current exception as an argument. `flush` then commits nothing, and `close` and the finalizer discard.

**Options.** Testing `sys.exc_info()` alone would discard the report that an exception handler writes. Comparing it with the exception at the `open` still mistakes a `ZipFile` that a handler opens on an earlier stream.
Accepting any `__exit__` would discard a log that a program's own context manager flushes. Discarding at the library's `flush` would make its remaining writes raise, and hide the first exception.

**Mode `a`** committed whenever its buffer reached 64 MiB. It now moves the buffer to a temporary file, and uploads that as one version at the commit. The upload is encrypted for its offset, so a steady appender would defeat every retry.
After a lost race the commit therefore appends parts of whole writes, as before, and a failure after the first part is indeterminate. It costs space in `$TMPDIR`, and a second upload after a lost race.

**What remains.** An object that is never closed commits, as a local file does. Another library's `__exit__` commits if it flushes.

**Cost.** A log that is written through `fsspec.open` loses its unflushed lines at an exception, as one from `Path.open` does.

**Tests.** The tests about exceptions and large appends in `test_commit_points.py`.
