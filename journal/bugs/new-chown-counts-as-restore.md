# Open: `chown` of a data directory counts as a restore

**Found by.** A model tester, who reviewed the fix for restores in place.

**Symptom.** After `chown -R` on eight idle servers and their restart without two racks, every read failed until the other
servers returned.

**Cause.** A restore that preserves times is recognised by a log whose change time follows its modification time. `chown`
leaves the same times.

**Fix.** The deployment guide now changes only files that have another owner. The server is unchanged.

**What failed.** Nothing in the files' status tells the two apart, and a record of the change time would be restored with the
backup. The detection stays, because an undetected restore gives a stale read, while this only makes servers wait for their
peers or for `admin trust-disks`. A running server could refresh the log's modification time, which would cover only a
`chown` before its stop.

**Cost.** None.

**Test.** The expected failure `change_of_owner_is_no_restore` in `crates/cli/tests/old_disks.rs`.
