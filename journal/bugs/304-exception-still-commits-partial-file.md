# 304. An exception still commits a partial file (partly fixed)

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 269.

**Symptom.** The old contents were replaced after an exception in `with fsspec.open(url, "w").open()`, after `tell` on fsspec's text file, at a `close` in a `finally` around a `ZipFile`, and when `numpy.savez` raised.

**Cause.** fsspec's own text wrapper is written in C, so its `__exit__` and its `tell` leave no frame. `savez` closes its archive outside any `__exit__`. `close` ignored the library's skipped `flush`.

**Fix.** `close` discards while that exception is still being handled. **The other three are open.** Committing fsspec's files only at `close` would fix `tell`, but a log's `flush` would then not be durable.

**Cost.** None.

**Test.** `test_final_close_discards_after_an_exception_in_a_library`, and the expected failure `test_exception_discards_the_text_of_every_fsspec_url`.
