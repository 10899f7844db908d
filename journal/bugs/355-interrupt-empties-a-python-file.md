# 355. Ctrl-C in `Path.write_bytes` or `write_text` emptied the file

**Found by** a model tester of the clients.

**Symptom.** The call raised `KeyboardInterrupt`, and the file had 0 bytes, after about 1 in 400 interrupts that were aimed at the end of the `open`.

**Cause.** The exception fell between the construction of the file object and its `with`, or inside the object's own locking, so that `__exit__` failed. The finalizer then committed what the object had.

**Fix.** A finalizer commits nothing for an object whose `__exit__` has begun, or that has had no write. In the second case it prints an error. The finalizers of `io`'s wrappers announce themselves through `_dealloc_warn`, and get the same rule.

**Options.** A `write_bytes` without a file object would leave the interval in `with path.open("wb")` and in fsspec's `pipe`.

**What remains.** An interrupt inside the object's locking can surface as `RuntimeError`, with the interrupt as its context. A compressor's header counts as a write, so an interrupt between its construction and its `with` can commit an empty archive.

**Cost.** `path.open("w")` with neither a write nor a `close` no longer empties or creates the file.

**Tests.** `test_interrupt_at_any_call_leaves_the_old_or_the_new_contents` raises the exception at each call and return of five kinds of save. `test_unclosed_file_without_a_write_prints_an_error`.
