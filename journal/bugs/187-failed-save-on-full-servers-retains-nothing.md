# 187. A failed save on nearly full servers retains nothing

**Found by** a model tester of the connectors.

**Symptom.** An exception inside `with fsspec.open(url, "wb")` emptied the file, and no version had the old contents.

**Cause.** fsspec closes its file normally after an exception, which commits an empty file. The package gave `Edit::free_space_if_full` to every edit, so that commit counted as a truncation that should free space.

**Fix.** Only `File.truncate(0)` sets it. Clippy now refuses the call unless it states a reason: see [one save path](../one-save-path.md).

**Options.** Discarding when `close` runs during an exception would also lose a log that a program closes in its handler. The manual promises that such a `close` commits, so it stays.

**Cost.** On nearly full servers, `write_bytes(b"")` frees nothing. `File.truncate(0)` does.

**Tests.** `test_storage.py`: `test_only_an_explicit_truncation_frees_space_on_full_servers`.
