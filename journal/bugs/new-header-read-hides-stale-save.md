# A header read hid a stale save

**Found by.** A model tester.

**Symptom.** A program loaded a file and a colleague saved it. The program opened it for reading and writing, read 4 bytes and wrote its document. The colleague's version was lost.

**Cause.** After any read through the descriptor, a write was no save, so it had neither a check nor a trash copy.

**Fix.** Such a write at offset 0 first copies the colleague's version to the trash, and the process's base records that. It is not refused, because an update of the first record sends the same requests.

**What failed.** A first version recorded the copy in the descriptor. Each open then made another, three further saves purged the colleague's version, and a second colleague's got none. Any process's lock prevented the copy.
A second version spared header edits: it pinned the version, and copied it only once a sixteenth was overwritten. A tester's saves then lost the version through a second descriptor, a mapping or full servers, so that was undone.
USD writes its header last, so a write at offset 0 after an edit makes the copy too. Edits that were committed before it are in the copy, which has an expected failure.
That alone did not help USD, which maps only a part of its file. A mapping now counts as a load. A partial `read` does not, because each turn of two header editors would copy the file. That is an expected failure too.

**Cost.** One copy for each colleague's version, and none under the process's own lock. A header edit needs it too, and fails with `ENOSPC` if it does not fit. `unchecked_saves` has that expected failure.

**Test.** `rewrite_ends::overwrite_after_a_header_read_copies_the_remote_version` and `unchecked_saves` in `crates/mount/tests/simulated`.

**Later.** Retained versions replaced the copies. A descriptor's first write at offset 0 was for a while checked as a save if it overwrote more than that descriptor had read.
That guess from sizes refused a correct update which reads a part of the header and writes all of it, and missed a stale save whose first write is short. It was withdrawn (`header_update_may_exceed_the_header_read`).
