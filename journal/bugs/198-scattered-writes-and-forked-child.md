# 198. Python discards scattered writes, and a forked child hangs

**Found by** a model tester of the connectors.

**Symptom.** `close` discarded 3,000 small writes with `EFBIG`. A child hung in an inherited file object if another thread was in a call at the `fork`.

**Cause.** A version replaces at most 2,048 subtrees, and each range took its own. The object took its lock before it checked the process.

**Fix.** The commit joins neighbouring ranges with the base's bytes until they fit, with the `RangeList` that `sync` uses. Zeros stay holes. Each call, also of the read buffer, checks the process first.

**Options.** Several versions would publish a partial save. Refusing the `write` would leave h5py unable to update a column.

**Cost.** Past about 1,800 runs, a commit reads and rewrites bytes between them. For evenly spread writes that is the whole span.

**Tests.** `test_scattered_writes_are_committed` and `test_child_does_not_wait_for_a_call_of_its_parent`.
