# 363. The cleanup after a save that fails in an outage removes the file (open)

**Found by** a model tester of the recent fixes, as a variant of [bug 333](333-refused-save-removes-the-file.md).

**Symptom.** Five servers pause for 10 s. `pyarrow.parquet.write_table` raises `EIO`, and the file is then in the trash. The outage must end within the timeout of the cleanup.

**Cause.** The `open` fails at the lookup of the name, so the mount sees no `O_TRUNC`. pyarrow then unlinks its output, and that call succeeds once the servers return.

**Why it stays.** The walk can fail at the root's attributes, so the mount knows neither the call nor its file. The requests equal those of a program that gets `EIO` from any call and then removes its lock file.
Ending a refusal after some seconds would be a guess from timing. A local file system also obeys an `unlink` after a failed `open`.

**What was tried.** After a failed walk, the thread's next `unlink` of a file that its process had read failed with `EIO`. That kept the file in 3 of 3 outages with pyarrow, where 2 of 3 had lost it.
But it was a guess: a worker that had read a job file, and whose unrelated `stat` had failed, could not remove that file after the outage. It was withdrawn with its two tests, although the old bug is worse, because the mount takes no new heuristic.

**A fixed part.** An `O_TRUNC` that fails with `EIO` after its lookup, but before its truncation, sets the guard of bug 333. It costs nothing.

**Tests.** `cleanup_keeps_the_file_after_an_outage_that_has_begun_after_the_lookup`, and the expected failure `cleanup_after_a_save_in_an_outage_keeps_the_file`.
