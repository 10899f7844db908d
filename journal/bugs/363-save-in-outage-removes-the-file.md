# 363. The cleanup after a save that fails in an outage removes the file (open)

**Found by** a model tester of the recent fixes, as a variant of [bug 333](333-refused-save-removes-the-file.md).

**Symptom.** Five servers pause for 10 s. `pyarrow.parquet.write_table` raises `EIO`, and the file is then in the trash. The outage must end within the timeout of the cleanup.

**Cause.** The `open` fails at the lookup of the name, so the mount sees no `O_TRUNC`. pyarrow then unlinks its output, and that call succeeds once the servers return.

**Why it stays.** `LOOKUP` has only the parent and the name. The requests, a failed lookup and then a removal, equal those of a program that repeats an `unlink` after `EIO`,
or that polls a lock file and later removes it. Refusing the first `unlink` after any failed lookup would fail those after each outage, and leave their lock files behind.
Ending that refusal after some seconds would be a guess from timing. Neither was built. A local file system also obeys an `unlink` after a failed `open`.

**Expected failure.** `cleanup_after_a_save_in_an_outage_keeps_the_file`.
