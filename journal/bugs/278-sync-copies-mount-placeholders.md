# `sync` from a mount copied its placeholders

Found by a model tester (backup).

**Symptom.** A linked directory became a dangling symbolic link in the backup, and a deleted file's placeholder replaced its intact copy, with exit code 0.

**Cause.** A mount shows both as symbolic links.

**Fix.** `sync` and `cp` fail such an entry, and say to name the source as `ALIAS:path`. Following the placeholder would need the cycle checks that the grid's path already has.

**Cost.** None.

**Test.** `sync_from_a_mount_names_its_placeholders`.

**Second fix.** A placeholder that an earlier release had copied counted as up to date, so `sync` never opened it and still exited with 0. The check now precedes that comparison. The test has no such copy.
