# 328. An exception committed a partial file through pandas and standard writers

**Found by** a model tester of the connectors, as further cases of [bug 304](304-exception-still-commits-partial-file.md).

**Symptom.** A failed `DataFrame.to_csv` replaced the file, also inside the file object's own `with`. So did `codecs` and `wave`, and a `close` after a chained exception. A `truncate` in an exception's handler was discarded.

**Cause.** Their `__exit__` flushes or closes, and they were not among the listed packages. `close` compared exceptions by identity. Only `write` counted as a further change.

**Fix.** They are listed, `close` follows `__context__`, and `truncate` counts.

**Options.** Deferring every `flush` during an exception would lose the line that a handler logs. So would a rule for the `__exit__` of any installed package, since loggers have such context managers. An unlisted library therefore still commits, as on a local disk.

**Cost.** None.

**Tests.** In `test_commit_points.py`, those of pandas, standard writers, a chained exception and a truncation in a handler.
