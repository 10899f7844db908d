# 190. Python ignores `version=`, and a repeated read skips bytes

**Found by** a model tester of the connectors.

**Symptom.** `fsspec.open(url, version=N)` and `fs.copy(..., version=N)` gave the latest bytes. A `read` that was repeated after `UnavailableError` skipped up to a buffer.

**Cause.** `fsspec.open` passes its options to the file system's constructor, which dropped them, and so did `cp_file`. `io.BufferedReader` drops the bytes that it has consumed when the raw read fails.

**Fix.** The constructor takes `version` and `pin` as the defaults of `open` and `info`, `cp_file` applies them, and writes and `mv` refuse `version`. `BufferedStream` restores its position after a failure, and so does the unbuffered `readline`.

**Options.** A text wrapper drops its partial line in the same way, and its position cannot be restored cheaply. It reads only through `read1`, so a failure there makes the stream refuse reads until a `seek`. That also covers fsspec's own wrapper. Refusing all unknown options would break the many libraries that pass fsspec's caching options.

**Cost.** Each buffered call passes through one Python function, which slows the iteration over short lines.

**Tests.** `test_fsspec_guards.py`: `test_version_is_applied_or_refused`. `test_streams.py`: `test_failed_read_skips_nothing`.
