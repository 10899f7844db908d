# Another user opened a growing file after another machine's `chmod 600`

**Found by.** A model tester that tried the first fix of [127](127-late-resize-zeroes-pages.md).

**Symptom.** About 1 in 300 such `open` calls succeeded on an `--allow-other` mount.

**Cause.** Discarding a reply for its size also discards the mode, in every reply in flight. Linux then checks the old one.

**Fix.** With `--allow-other`, a lookup that finds another mode or owner than the kernel has surely adopted returns a new inode, whose first reply always applies.

**Options.** A check in the mount's `open` lacks the caller's groups and capabilities. A probe cannot show that its mode was adopted if its size is unchanged.

**Cost.** An inotify watch on the file stays with the old inode.

**What remains.** A file with a writable mapping keeps its inode, so that its mappings stay coherent, and still has the race. A second fix let Linux check the `open` on an alias of that inode. Other calls kept the alias and [lost stores](402-alias-splits-a-mapped-file.md), so it was withdrawn.

**Test.** `remote_chmod_gives_other_users_a_new_inode`. Expected failure: `remote_chmod_of_a_mapped_file_is_checked_on_a_new_inode`.
