# A failed asynchronous write emptied a file

**Found by.** Reading `fuse_direct_IO` for [bug 76](76-asynchronous-calls-are-reordered.md).

**Symptom.** A program opened an empty log. Another mount appended and locked it. The program's `io_submit` append failed with `EBUSY`, and after the unlock the log was empty.

**Cause.** Linux follows a failed asynchronous write past its cached size with a truncation to that size, with or without `FUSE_ASYNC_DIO`. The request equals that of an `ftruncate`.

**Fix.** The truncation that directly follows a descriptor's failed write cannot shrink a file that another client has changed since the `open`, unless a lock has updated the cached size.

**What failed.** My first test read the file before the write, and passed without the fix.

**Cost.** A program's own `ftruncate` in that state fails once with `ESTALE`. A write that times out waits for a second timeout, in the truncation.

**Test.** `asynchronous_calls::failed_write_removes_no_data_of_another_mount` in `crates/cli/tests/mount`, which found an empty file.
