# 407. `sys.exit(0)` in a compressed text block of fsspec exited with 1, but committed

**Found by** a model developer, who ran the tests on Python 3.10, whose newest fsspec is 2026.9.

**Symptom.** `sys.exit(0)` inside `with fsspec.open(url, "wt", compression="gzip")` printed that the changes were discarded. The file then had the partial text.

**Cause.** The stream reports the discard from the library's `flush`, and leaves the discard itself to its `close`. That fsspec skips `close` after an error. The finalizer of `GzipFile` then wrote its trailer, which counts as a further change, and the stream's finalizer committed.

**Fix.** A stream that has reported a discard counts as one whose block has ended, so no finalizer commits it.

**Options.** Releasing the draft at once would replace the `SystemExit` with the errors of the library's later calls.

**Cost.** A program that catches that exit and continues to write must close the file itself.

**Tests.** `test_successful_exit_discards_the_changes_if_the_library_skips_its_close`, and with that fsspec `test_successful_exit_discards_the_changes_of_a_wrapper`.
