# 315. A closed mapping lost its later stores once a write-back had met a lease

**Found by** a model tester of the mount's fixes, as a gap in the fix of bug 133.

**Symptom.** A `numpy.memmap` stored into page 0 each second, while another machine wrote only page 200. Two of 19 stores arrived, no call failed, and the rest reached only the recovery directory.

**Cause.** A buffered write-back recorded no origin, so after a rebase the mount took its own bytes for another client's change of that page. A test with a busy remote writer showed four more ways to the same loss:

- Pages that were read while others were buffered had no pin, and the buffer's own pin ended with its first commit.
- A merged write-back waited for the lease again, so the next remote commit outdated it, 16 times.
- A merge counted only up to the version before its own read. Beside buffered pages, the rebase that its read started overtook it too.
- A rebase pinned its version only after the comparison, and servers keep just eight unpinned roots.

**Fix.** Each accepted write-back and each rebase records the origin. The pages and the buffer keep their pins. A merged write-back keeps its lease error. A merge counts up to the version that it has read, which is the pinned base if pages are buffered. A rebase pins first.

**Cost.** One more round trip for each rebase.

**Test.** `repeated_stores_are_committed_beside_a_remote_writer_of_another_page`. An earlier attempt had passed, because each of its stores read the page again, and no call showed the mount the remote commits.
