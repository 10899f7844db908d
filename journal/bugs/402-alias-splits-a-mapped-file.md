# 402. After another machine's `chmod`, a mapped file lost stores

**Found by** a model tester of the fixes, as a regression from the second fix of [bug 229](229-open-ignores-chmod.md).

**Symptom.** With `--allow-other`, one remote `chmod` sufficed. A `truncate` by path then discarded an earlier store. A second mapping through `O_PATH` or a bind mount had its own pages, and its program exited with 0 although its store was lost. A new inotify watch got no event.

**Cause.** Each lookup returned an alias for as long as the mapping lasted. Only an `open` by path was repeated on the shared inode, and every other call kept the alias.

**Fix.** That fix is withdrawn: a file with a writable mapping keeps its inode in every lookup. The loss needed no race, and bug 229 does.

**Options.** An alias only while the size changes would still split the mappings of a growing file. A lookup does not show which call it serves.

**Cost.** Bug 229 is open again for files with a writable mapping.

**Test.** `mapped_file_keeps_its_inode_after_a_remote_chmod`.
