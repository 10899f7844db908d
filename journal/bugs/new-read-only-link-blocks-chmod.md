# A reader of a read-only link made `chmod` fail

**Found by.** A model tester.

**Symptom.** While a file was open through a read-only link, `chmod`, `chown` and `utime` of its writable path failed with `EACCES`.

**Cause.** The change was committed with the capability of the file's session, which came from that link.

**Fix.** It uses the capability of the inode that the call names.

**What failed.** Nothing.

**Cost.** None.

**Test.** `sharing::reader_of_a_read_only_link_does_not_block_a_change_of_mode` in `crates/cli/tests/mount`.
