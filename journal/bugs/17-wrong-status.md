# `status` gave four wrong answers

**Found by.** The model tester `admitted`.

**Symptom.** It exited with 0 for a file with eight wiped shares, for frozen idle disks, and for servers that withheld all replies
about files. It called files in an interrupted handover unreadable although reads succeeded.

**Cause.** A file that two servers list was taken for a possible invention. The probe only started the disk test. A listing was
believed without any request for a file. Only voters counted as readers.

**Fix.** A file with a signed version counts, however few servers have it. `status` waits for pending disk tests, and asks every
server about one of its files; one that does not answer is `unresponsive`. A trial read decides for a file in a handover.

**What failed.** Nothing distinguishes a destroyed file from one that a liar has signed with a key of its own, so such a liar can
now cause the answer no. A liar that answers `status` and stalls only clients remains invisible, until an audit catches it.

**Cost.** `status` takes up to 13 s longer with a hung disk, and 3 s with an unresponsive server.

**Test.** The last four tests of `status.rs` in the manager's scenarios.
