# An unfinished or stale save destroyed an acknowledged version

**Found by** the promise check, and trials with Samba and NFS-Ganesha.

**Symptom.** The old contents were in neither the file nor the trash after:
- a kill during a descriptor's second save by `ftruncate`;
- a kill during a save of a file that another client had moved out of a removed directory;
- an SMB client's disconnect during an overwrite;
- a stale save through NFS, once another NFS client had read the file;
- an export over a colleague's version, or a save in two steps over 5 s apart.

**Cause.** The mount made a trash copy only where it guessed that a save was risky, and only in the directory in which it had last seen the file. A file server is one process that never dies.

**Fix.** Every save [retains its parent](../mount-retention.md) in the file itself, whoever the caller is.

**What remains.** The old contents are restorable, but not in place. An `ftruncate` to 0 retains nothing through an `O_APPEND` descriptor or on nearly full servers, and neither does a descriptor's second overwrite in place.

**Test.** `rewrite_ends`, `unchecked_saves`, `unfinished_rewrites` and `retained_versions` in `crates/mount/tests/simulated`, and `saves` in `testing/filesystem-simulation`.
