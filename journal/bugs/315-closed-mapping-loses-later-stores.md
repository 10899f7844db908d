# 315. A closed mapping loses its later stores once a write-back has met a lease (open)

**Found by** a model tester of the mount's fixes, as a gap in the fix of bug 133. No fix has been tried yet.

**Symptom.** A `numpy.memmap` stores into page 0 each second, while another machine writes only page 200. Two of 19 stores arrive, no call fails, and the rest reach only the recovery directory.

**Cause.** By reading: the buffered write-back records no origin, so after a rebase the mount takes its own bytes for another client's change of that page.

**Next to try.** Record each buffered chunk as the page's origin in `rebase_pages`.

**Test.** None. A simulated one passed, probably because each simulated store first reads its page again.
