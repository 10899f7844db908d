# A header read hid a stale save

**Found by.** A model tester.

**Symptom.** A program loaded a file and a colleague saved it. The program opened it for reading and writing, read 4 bytes and wrote its document. The colleague's version was lost.

**Cause.** After any read through the descriptor, a write was no save, so it had neither a check nor a trash copy.

**Fix.** Such a write at offset 0 pins the colleague's version. It is not refused, because an update of the first record sends the same requests. The version
goes to the trash before the descriptor shrinks the file, or overwrites more than it has read or than a sixteenth of the file. The process's base records that copy.

**What failed.** A first version copied at once, and recorded that in the descriptor. A tester found four faults in it. A 4 KiB header edit copied the whole file, at each open.
Three further saves purged the colleague's version. Any process's lock prevented the copy. And a second colleague's version got none.

**Cost.** One copy for each colleague's version, and none under the process's own lock. A stale save within those limits has no copy.

**Test.** `rewrite_ends::overwrite_after_a_header_read_copies_the_remote_version` and `unchecked_saves` in `crates/mount/tests/simulated`.
