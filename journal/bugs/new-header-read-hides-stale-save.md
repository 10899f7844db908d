# A header read hid a stale save

**Found by.** A model tester.

**Symptom.** A program loaded a file and a colleague saved it. The program opened it for reading and writing, read 4 bytes and wrote its document. The colleague's version was lost.

**Cause.** After any read through the descriptor, a write was no save, so it had neither a check nor a trash copy.

**Fix.** Such a write at offset 0 first copies the colleague's version to the trash. It is not refused, because an update of the first record sends the same requests.

**Cost.** At most one copy for each descriptor, and none under a lock.

**Test.** `rewrite_ends::overwrite_after_a_header_read_copies_the_remote_version` in `crates/mount/tests/simulated`.
