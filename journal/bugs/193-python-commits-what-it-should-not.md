# 193. Python commits what it should not

**Found by** a model tester of the connectors.

**Symptom.** A text file's `truncate` committed the new text with the old tail. A `write` that failed in `$TMPDIR` was partly committed. A gzip save first committed a version without its trailer. A transaction that wrote one path twice committed the first contents and raised `ConflictError`.

**Cause.** `TextIOWrapper` and `GzipFile` call `flush` for their own reasons. The overlay was written in place. Both files of the transaction had one base.

**Fix.** The text wrapper defers commits in `tell`, `seek`, `truncate`, `reconfigure` and `detach`. `flush` commits nothing if its direct caller is one of the listed compressing modules. A failed write over uncommitted bytes fails the commit, and its `OSError` has an `errno`. A text file whose last buffered text is refused commits nothing at its `close`. A transaction commits the last write of each path, and a failure after its first commit is indeterminate.

**Options.** Letting fsspec's files commit only at `close` needs no look at the caller. But a log's `flush` would then return without being durable, and `gzip.open` over `Path.open` would stay wrong. A compressor that is missing from the list behaves as before. The text wrapper of `fsspec.open` [becomes the package's own](304-exception-still-commits-partial-file.md), which `test_truncation_of_an_fsspec_url_commits_nothing` shows. `fallocate` before each write would not help on a copy-on-write disk.

**Cost.** `GzipFile.flush` no longer makes data durable. The `flush` of the file below it does.

**Tests.** `test_commit_points.py`, and `test_transaction_commits_the_last_write_of_a_path` in `test_fsspec_guards.py`.
