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

**Cost:** Undoing a backup rename takes one more commit. The first append after a rotation lists the name's extensions.

**Test:** `stale_saves` in `crates/mount/tests/simulated`.
