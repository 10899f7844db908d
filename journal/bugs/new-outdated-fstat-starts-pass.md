# A seek after an outdated `fstat` made reads go back

**Found by.** The model tester `clients`.

**Symptom.** A program called `fstat` on a sparse file, another machine rewrote it, and the program read the new version or its mount wrote to it.
After `SEEK_DATA` at 0 within a second of that `fstat`, its reads returned the old version.

**Cause.** A [sparse copy's pass](new-sparse-copy-mixes-rewrites.md) starts in the version of the last `fstat`. Only another `fstat` of a sparse version replaced that record.

**Fix.** A read of another version on the descriptor, a status of another version for its thread, or a write on the mount discards the record.

**What failed.** Nothing.

**Cost.** Each status request for an open file lists that file's descriptors.

**Test.** `pass_does_not_start_at_an_fstat_that_a_later_call_has_outdated` in `crates/mount/tests/simulated/sequential_reads.rs`, which failed before the fix.
