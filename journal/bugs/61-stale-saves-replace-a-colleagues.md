# Stale saves replaced a colleague's version

**Found by:** the model testers `studio`, `known` and `mount`.

**Symptom:** Six kinds of save succeeded over a newer version: USD's update of a binary layer, the second save of a file's creator, a save after two
nested backups, a save whose refused backup rename the program replaced with a copy, a resize before the first write, and any save from outside the
mount's PID namespace after another process had read the file.

**Cause:** Only a read set a base, and only a truncation to 0 or a write at offset 0 checked it. A missing name was judged by the base's own file,
before an unconditional creation. A copy counted as a reload. Unmapped callers shared one base.

**Fix:** A process's own replacement of a file is its base. A descriptor's first overwrite or resize is a save.
- Each backup rename carries the directory's version and a hash of the old name in its transaction ID. A missing name is judged by its last backup,
  and the creation is conditional on the entries that extend the name.
- A process that creates the backup name of its refused rename gets the refused base back.
- An unmapped caller also has a base under its lock owner, which its first write checks.

**What failed:** Taken literally, "an own save is a base" refuses programs that worked: exporters on two machines that take turns, shell loops, PID
files, and the creator of a file of records. A refusal that a retry clears would let any retry loop overwrite. So a mount marks contents that it wrote
without reading the old ones, in a spare bit of the stored mode, and those refuse no process that has not read either. Redirections and locked
descriptors leave no base.

**Cost:** A save by rename from a process that has read the target takes one more commit, which clears the mark. A creation after a backup rename
reads the status of every extension of the name, in one round. A program that has read a file and then patches it through a new descriptor, without a
lock, must read again after another client's change.

**Test:** `stale_saves` in `crates/mount/tests/simulated`, and `shared_bases` in `crates/cli/tests/mount`, which `environments` repeats in another PID
namespace.

A tester found four regressions in the first version of this fix, which `stale_saves` now covers. An extension that passed as an edit hid the overwrite after it. A shrinking
truncation was refused after its descriptor's writes had been applied. One `cat` made all later exports of that mount count as edits. A creator could not update its first record under a lock.

## Saves that no rule can refuse

In each row both programs send the same requests in the same order, and the mount cannot see what the saved bytes derive from.

| Must succeed | Should fail | What the mount does |
|---|---|---|
| An editor reloads the colleague's version, and saves an edit of it | It reads that version to copy or compare it, and saves its older document | Copies the colleague's version to the trash first |
| Exporters on two machines overwrite one file in turn | An editor creates a file, a colleague saves over it without loading it, and the editor saves again | The same |
| `cp new f` replaces a version that the user means to replace | It replaces one that has arrived since the user last looked | Overwrites. The process has never accessed the file, so there is no earlier version to compare with |

The copy is that of [unfinished rewrites](64-unfinished-rewrites.md). It costs a download and an upload of the old version, once after each such
change of hands, and not under a write lock. `unchecked_saves` in `crates/mount/tests/simulated` tests it.

An exporter's save used to count as an edit after any process on its mount had read the file, which refused the other machine's exporter. A process that has
saved the file before and never read it now stays blind (`export_succeeds_after_an_unrelated_read`). Its first save still counts as an edit, because `cat f` and then
an unrelated export are the requests of `sed s/a/b/ f > t; mv t f`.

**Refusing the creator's second save** was tried again, by ignoring the mark of a blind write. `stale_save_by_the_creator_after_a_blind_write_is_refused` then got its refusal, but exporters that take turns got the same one
(`export_succeeds_after_an_unrelated_read`). They never read, so nothing clears it. It was withdrawn.

## Further unchecked saves

An audit listed these. Each retains the replaced version, and ext4 refuses none of them.

| Save | State | Expected failure |
|---|---|---|
| At offset 0 after a read of the header | It equals a database that reads and then updates its header. [A refusal by the write's length](new-header-read-hides-stale-save.md) was withdrawn | `stale_write_at_offset_0_after_a_header_read_is_refused` |
| By two SMB clients of one gateway | They are two processes of one mount, like an editor and the formatter that it runs on its file. Refusing one refuses the other | `stale_save_between_two_clients_of_one_gateway_is_refused` |
| An edit under a write lock on another file | It equals a correct update of one record under a lock file. No request says which files a lock protects | `stale_edit_under_a_write_lock_on_another_file_is_refused` |
| After the base was evicted | A bounded table cannot tell a forgotten read from none. Refusing both would fail each overwrite by an `rsync` that has read 100,000 other files. Only the processes with the most records lose any | `running_process_keeps_its_bases_past_the_limit` |
| While the name is missing, and 64 other names that extend it precede its backup | The check reads the status of each name. Refusing past the limit would keep a process that has read `shot` from creating it beside 64 frames, with no read that clears the refusal. The colleague's version stays under the backup's name | `stale_save_is_refused_if_64_names_precede_the_backup` |
