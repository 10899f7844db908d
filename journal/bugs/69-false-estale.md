# Calls failed with `ESTALE` although nothing could be lost

**Found by:** the model testers `studio` and `admitted`.

**Symptom:** SQLite's journal, repeated saves of an open ZIP file, the next `job` after `job.done`, appends after a log rotation or an undone backup,
and an `open` with `O_CREAT` that raced another mount. Some refusals were permanent.

**Cause:** SQLite never reads its journal, so nothing renewed that base. A descriptor kept recording and checking the name of its `open`. A missing
name could not be read again. Every extension of a name counted as a backup for good. A lost creation race relied on Linux's single repetition of the
lookup.

**Fix:** Each case has its own condition, and none lets a plain retry overwrite.
- The journal, log and index of a database are not checked while the process holds a lock on the database.
- A descriptor whose name this mount has reassigned is not checked, and its reads renew no base.
- Reading the backup clears the refusal for a missing name.
- Appends follow a rename to a numbered or dated name. Renaming a backup back removes its mark.
- `create` opens the other client's file itself if its mode clearly allows that.

**What failed:** Never refusing a save over an empty file would restore what a colleague has deliberately cleared. Exempting every lock holder would
switch the check off for editors that keep any file locked. Letting all appends follow would put them into backups that vim then deletes.

A read in a working directory that another client had renamed counted for the old path too. No request says whether a path was relative, and dropping that record
would lose the base of an absolute walk that the rename has overtaken. So such an `open` fails once with `ESTALE`, and Linux repeats the walk: only a relative one reaches the same
directory again. Callers outside the PID namespace keep the false refusal, because two of their opens cannot be told from one that is repeated.
A creation or a rename there repeats its walk too. A first version of that passed the `ESTALE` on to the program, because the lookup of the missing name cleared the record of the first walk.

**Cost:** An `open` also looks up its ancestors in its round, from cache leases where it has them. Without those leases, a creation or rename takes one more round trip. Undoing a backup rename takes one more commit. Each append after a rotation by a reader looks up the name and lists its extensions.

**Test:** `stale_saves` in `crates/mount/tests/simulated`.
`saves::read_in_a_renamed_directory_is_no_base_for_its_old_path` in `crates/cli/tests/mount` and `moved_directories` in the simulated tests cover the working directory.

A tester found that appends followed a temporary backup named by a process ID. Suffixes of 3 to 7 digits no longer count as a rotation. Appends also kept succeeding after the backup's removal, because the mount remembered the rotation. It now checks each time (`stale_saves::appends_fail_once_the_rotated_file_is_removed`). [Another fix](new-backup-removal-discards-appends.md) keeps the appends before that removal.

**Callers outside the PID namespace.** Linux gives all of them the PID 0, and `OPEN`, `LOOKUP` and `RENAME` have no other field that names the caller. So their remaining false refusals cannot be told from true ones.
Refusing such callers altogether would end every mount in a container that serves its host. The expected failures are the `unmapped_*` tests in `indistinguishable_calls.rs` and `environments.rs`.
