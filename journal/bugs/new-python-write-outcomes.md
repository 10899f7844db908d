# The Python package reported wrong outcomes of writes

**Found by:** an independent tester, with real servers, before the package's first release.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | In mode `a`, a `flush` after a refused one succeeded, and the data was gone | The buffer was emptied before the append | Any failed `flush` closes the file object |
| 2 | After an indeterminate `flush`, the next one succeeded with every server down | The draft was dropped, but `closed` stayed false | As 1 |
| 3 | A text file's `close` raised `UnavailableError` and committed | `TextIOWrapper.close` flushes twice, and raises the first error | As 1 |
| 4 | Mode `a` repeated or omitted the byte order mark | `TextIOWrapper` asks only a seekable buffer for its position | The object is seekable, and its position is the end |
| 5 | An unclosed object committed partial data after an uncaught exception | `IOBase.__del__` calls `close`, as for a local file | Documented only. The replaced version is retained |
| 6 | h5py, and an append over 64 MiB, committed despite an exception | Both flush before our `__exit__` runs | Documented only |
| | The loser of a creation race in mode `w` got `FileExistsError` | The creation's precondition error was passed on | `ConflictError` |
| 7 | A commit succeeded on the backup or in the trash, after `sed -i.bak` or a removal | Only the contents were checked, and those operations keep them | File objects commit with `Directory::commit_to_entry`. Mode `a` looks the path up before and after, and is indeterminate unless the second lookup confirms it |
| 8 | `fs.open(compression="gzip")` hid a refused commit | A compressor does not close its file, so the finalizer committed | `CompressedStream` closes both |
| 9 | Under a lock, every write after an applied indeterminate one conflicted | The lock's expected contents advanced only with a receipt | After any failed commit, the next reads them again and then renews the lease |
| 10 | `close` reported a conflict for an applied write, after a handler's `TimeoutError` | Every `OSError` counted as a refusal | As 1 |
| 11 | A signal handler's `close` during a `flush` deadlocked | The suspended future held the draft's mutex. A lock's mutex had the same defect | Both raise `RuntimeError`, and the interrupted call can continue |
| 12 | `fs.mv("d/*", "d/archive/")` removed every file | fsspec copies, expands the pattern again, and removes the matches | Renames, which are checked for collisions first |
| 13 | `create_file` raised `UnavailableError` after creating the file | It looked the name up again | It returns the draft's file |
| | `open("ab")` succeeded without write permission | Only drafts checked it | One check for both |
| | `HistoryForbidden` was a plain `TruckeeError` | It had no mapping | `PermissionError` |
| | `cp_file` ignored a transaction | It bypassed the file system's `open` | It calls that |
| | The manual omitted that `resolve_write` can be indeterminate | | Documented |

**What failed:**
- Keeping the changes after a refused `flush`, so that it could be repeated. The exception's type does not tell a refusal from a
  handler's exception (10), and Python's wrappers repeat a `flush` unasked (3).
- Only closing the object. In `fsspec.open(compression="gzip")`, the trailer's write then replaced the real error with `ValueError`. Later writes now raise a copy of the error.
  Raising the same instance hung in text mode, where `close` chains its errors.
- `commit_to_entry` for appends too. Eight clients that each appended 20 lines to one log took 65 s instead of 1.0 s, and one append took 28 s. With two lookups they take 0.7 s.

**Rejected, without a trial:**
- For 7, the mount's `commit_edit_if_named`. It is free, but sees only renames that marked the file, and no removal. A lookup only before the commit leaves
  a race with a rival that renames the file and then reads the backup.
- For 9, advancing the contents in `resolve_write`. An interrupted write has no `pending_write` to resolve.
- For 8, passing `flush` on. A text file's `close` would first commit a version without the compressor's trailer.

**Cost:** Outside mode `a`, a file object's commit makes two versions of its directory. The median of 100 one-byte flushes rose from 1.3 ms to 5.6 ms, and
writers of different files in one directory contend. All times are from single runs of debug builds, with ten servers on one busy machine.
Mode `a` does not follow a rotated log. `File` has neither cost: it names a file and not a path, so it still writes to a renamed or removed one.

**Tests:** `test_write_outcomes.py`, `test_streams.py`, `test_fsspec.py` and `test_versions.py` in `crates/python/tests`.
