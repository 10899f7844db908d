# `sync` followed a symbolic link that had replaced a source directory

**Found by:** a model tester of the operator's tools.

**Symptom:** During a run, a user replaced a directory with a link to a private one outside the source. `sync` copied that one's files, and exited with 0. `cp -r` had the same code.

**Cause:** The walk opened directories and files by path, long after it had listed their parents.

**Fix:** An opened directory or file must be the listed inode. If it is another, the path below the command's argument must lead to it without a symbolic link. A directory is then read through its descriptor.

| Option | Why not |
|---|---|
| Refuse every other inode | A save by rename and an automount give one too |
| Keep each ancestor open, and use `openat` | Pending entries would hold a descriptor for each of their directories |

**Cost:** One more `open` and two status calls for each directory.

**Remains:** A symbolic link's target and extended attributes are still read by path, so those of an outside entry with the same name can be copied. Without `/proc`, a replacement between the check and the listing succeeds. No test covers those.

**Test:** `symbolic_link_that_replaces_a_source_directory_is_not_followed`.
