# Three ways to reach a private file

**Found by.** A model tester of caches and access guards.

**Symptom.** With `--allow-other`, a former owner's `fchmod` succeeded. A `close` undid another machine's later `chmod 600`. Another user's file got the group of each mount.

**Cause.** Linux checks `fchmod` against its cached owner, and the mount checked nothing. A writer's `fchmod` was buffered, and applied to any later version. The mount's own group was omitted even for another user's file.

**Fix.** The mount remembers which owners it has shown for an inode. A change that needs the owner, by one of those users, is checked against the current owner, and its commit requires that owner. A change of the mode, owner or group is never buffered. The group is omitted only together with the user.

**Options.** Refusing every user but the owner and root would break `CAP_FOWNER` and rootless containers, since a request has no capabilities. Dropping a buffered mode if the stored one has changed misses a later `chmod` to the value that the file already had.

**Cost.** A writer's `fchmod` or `fchown` takes a commit of its own, fails in an outage, and stays if the save is then killed. With `--allow-other`, an owner's change takes one more round trip. Files that were stored without a group keep that state until a `chgrp`.

**Test.** Those of `tests/simulated/permissions.rs`.
