# `.snapshots` exposed private files

**Found by.** Two model testers, of a studio's programs and of access guards.

**Symptom.** After a project had left a private home directory, other users read its deleted files in its `.snapshots`. `chmod 600` hid nothing if the file had been saved by rename since. A mount of a read capability had a `.snapshots`.

**Cause.** `DIRECTORY/.snapshots/NAME` bypasses the old ancestors, so the kernel never checks them. The current mode was that of the same file, not of the same name. Only `.versions` tested the capability.

**Fix.** With `--allow-other`, the lookup compares the caller's path with the snapshot. Unless each directory on it had the same parent, and granted at least its current search permission, only the owner gets access. A file that now has the name restricts the group and others too. Both directories need a write capability.

**Options.** A check of the direct parent alone misses a moved grandparent, and a private ancestor that was opened later. A directory that was renamed in place is searched for in the first 2,048 entries of its parent only; past that it counts as moved. A file that was saved by rename and then renamed again has no link to its old contents, which keep their own mode.

**Cost.** With `--allow-other`, a few round trips for each lookup in `.snapshots`. Colleagues reach the snapshots of a moved directory only through its old path.

**Test.** Those of `tests/simulated/snapshot_access.rs`.
