# `chown` of a data directory counted as a restore

**Found by.** A model tester, who reviewed the fix for restores in place.

**Symptom.** After `chown -R` on eight idle servers and their restart without two racks, every read failed until the other
servers returned.

**Cause.** A restore that preserves times is recognised by a log whose change time follows its modification time. `chown`
leaves the same times.

**Fix.** Group commits replace an empty file, `write-stamp`, and `log-end` records its creation time. A restore brings back an older record, but
cannot set the stamp's creation time back. If the stamp is no newer than the record, the log's change time is ignored. An older log beside
a current record is a rollback.

**What failed.** A mark that only an idle or stopping server writes would still misjudge a killed one. A file that is renamed in each commit would
make copies of a running server's directory fail.

**Cost.** A busy server creates and renames up to 50 empty files a second. Only witnesses detect a restore that loses at most the server's last 20 ms of writes.

**Still open.** `chown` counts if an earlier release wrote the directory last, or if a crash separated the last stamp from its record. No data is lost: the shares
wait for their peers, or for `admin trust-disks`. An attempt required a second sign on such a directory: a sparse log, or a `peer-positions` that is older than its inode.
It accepted `chown`, but also `cp -a --sparse=never` of a backup from before the last write, so it was undone. No local rule can work. "Stop, `chown`" and
"back up, write, stop, restore in place, `chown`" leave the same bytes, inodes and times if the write replaced no file, and an earlier release replaces none for a write.

**Test.** `change_of_owner_is_no_restore` in `crates/cli/tests/old_disks.rs`, which was an expected failure. There,
`change_of_owner_before_an_upgrade_is_no_restore` is one, and `restore_in_place_before_an_upgrade_is_detected` fails with the attempt.
