# A saver's removal of its numbered backup discarded appends

**Found by:** a model tester.

**Symptom:** A program renamed `f` to `f.1`, saved `f` and removed `f.1`. Another mount's appends in between succeeded, and went to the trash.
The fix for [false refusals](69-false-estale.md) had introduced this.

**Cause:** Up to the removal, that save sends the requests of a log rotation by a program that has read the log, whose appends must follow.

**Fix:** The removal decides. It is conditional on the contents at the rename, or at the saver's last read of the file's end, so of it and a
racing append only one succeeds. After such a refusal the saver cannot rename over the backup either.

**What failed:** Guessing from the name which backups are temporary. The name now only selects which of the two programs gets the error.
Removal by another process stays unchecked, since it equals an administrator's `rm` of an old log. Checking every process of the mount was tried and undone:
it refused that `rm` in `appends_fail_once_the_rotated_file_is_removed`. `indistinguishable_calls` has the expected failure.
On ext4 the same append and removal both succeed too, and no trash keeps the record.

**Cost:** That removal is a transaction with the file. A rotator that has read the log must read the late appends before it deletes the log itself.

**Test:** `stale_saves::append_does_not_follow_a_numbered_backup_into_the_trash` and the two tests after it, in `crates/mount/tests/simulated`.
