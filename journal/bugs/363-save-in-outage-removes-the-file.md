# 363. The cleanup after a save that fails in an outage removes the file (partly fixed)

**Found by** a model tester of the recent fixes, as a variant of [bug 333](333-refused-save-removes-the-file.md).

**Symptom.** Five servers pause for 10 s. `pyarrow.parquet.write_table` raises `EIO`, and the file is then in the trash. The outage must end within the timeout of the cleanup.

**Cause.** The `open` fails at the lookup of the name, so the mount sees no `O_TRUNC`. pyarrow then unlinks its output, and that call succeeds once the servers return.

**Fix.** After a thread's path walk has failed with `EIO`, its next `unlink` fails with `EIO` too, unless it opens a file first. That covers only a file that its process has read, and that this mount has not saved without a read.
The error is the walk's, so a program that was repeating an `unlink` repeats it once more. An `O_TRUNC` that fails with `EIO` before its truncation now also sets the guard of bug 333.

**What remains.** A program that has never read its output still removes it. The walk can fail at the root's attributes, so the mount knows neither the call nor its file.
Its requests then equal those of a program that gets `EIO` from any call and removes its lock file. Refusing that would leave `index.lock` and its kind behind after each short outage.
Ending the refusal after some seconds would be a guess from timing. A local file system also obeys an `unlink` after a failed `open`.

**Cost.** After an outage, a thread's deliberate removal of a file that it has read can take one more attempt.

**Tests.** `cleanup_after_a_save_in_an_outage_keeps_a_file_that_its_process_has_read`, `cleanup_keeps_the_file_after_an_outage_that_has_begun_after_the_lookup`,
`removal_after_an_outage_succeeds_for_a_lock_file_and_after_an_open`, and the expected failure `cleanup_after_a_save_in_an_outage_keeps_the_file`.
