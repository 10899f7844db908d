# A buffered header read, set-ID bits and a pinned mode

**Found by.** Two model testers, of a studio's programs and of access guards.

**Symptom.** Python's `read(4)` of a small file counts as a reload, so a stale save succeeds. Another user's `O_TRUNC` kept the set-ID bits. With `--pin`, `fsetxattr` and `futimens` ignored a later `chmod 600`.

**Cause.** Python reads `st_blksize`, 1 MiB, so the mount sees a whole read. With an atomic `O_TRUNC`, Linux sends no change of the mode. A pinned inode reports its version's mode, by which Linux checks.

**Fix.** An `O_TRUNC` by a user other than root clears the bits. A change through a pinned inode fails with `EACCES` if the mode or the owners differ from the current ones, unless it is by the owner or root. The header read is not fixed.

**Why the header read stays.** On a real mount, `f.read(4)`, `f.read(size)` and `pickle.load(f)` of a file of 2,760 bytes each made one `read` of 1 MiB, which returned all of it, and none at the end of the file.
The last two are reloads, after which a save must succeed, or the program could never save again. So no rule on the requests refuses the first. The colleague's version is retained, which ext4 does not do.

**Options.** A smaller `st_blksize` would only lower the size of the affected files, and slow every buffered reader.

**Cost.** One round trip for another user's change through a pinned inode. A user with `CAP_FSETID` other than root loses the bits too.

**Test.** `truncating_open_clears_the_set_id_bits_unless_it_is_by_root`, `pinned_inode_permits_no_change_that_the_current_mode_may_deny`, and the expected failure `stale_save_after_a_buffered_read_of_the_header_is_refused`.

**Later.** A model tester of the connectors found that `ftruncate` and `fallocate` kept set-ID bits that another machine had set after the `open`, because Linux decides by its cached mode. For a user other than root the commit now always clears them.
The test is `resize_clears_set_id_bits_that_another_machine_has_set_after_the_open`.
