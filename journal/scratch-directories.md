# Excluding scratch data from snapshots

A simulation cache that is rewritten hourly would take 25 times its size. A writer with only the file's capability must know not to retain it.

| Where the file's mark is | Problem |
|---|---|
| In its directory entry, or in its encrypted attributes | The writer's state machine, which stamps, reads neither |
| A new field of the record | Changes the format, the wire's deltas and the acceptor, which must keep it constant |
| In the encoding | Every comparison of encodings must ignore it |
| **The highest stamp, from version 1 on** | A process must not adopt that stamp from a root that it reads |

With the last one no rule changes: the file has no version below any snapshot, its bodies are never stale, and a stamp never falls.

A directory's mark is a bit of its stored mode, set only at its creation. A mark that could be set later needs a fresh read before each creation, and lets
any writer silently end the protection of a project's new files.

A render that writes to scratch and renames the result into place would leave a final frame in no snapshot. So that rename fails with `EXDEV`.

A snapshot of a scratch directory still has the entries. Omitting them from a listing costs one round for each file, only in such directories.

## In the simulation

Seeds from 3,500,000,000 on make one of two files a scratch file, and the same processes write both under all faults. They check that no snapshot shows it, that its last root still has the stamp,
and that the other file's snapshots lack no acknowledged write. The model has one file, so it cannot show a stamp that leaks to another, and it has no scratch scenario.
