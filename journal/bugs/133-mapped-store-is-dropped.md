# A store into a mapping was dropped without an error

**Found by.** A model tester that checked the documented caveats.

**Symptom.** A program mapped a file, closed its descriptor, stored and unmapped, as `numpy.memmap` does. The store went to the recovery directory if another machine had written any other byte, or had merely held a read lock for 5 s.

**Cause.** A mapping takes the lease only at its write-back, which then met a conflict or `EBUSY`. After the `close` no call could report that.

**Fix.** Once the opener has closed the descriptor, a stale write-back is merged: the bytes that differ from the page's origin are applied to the latest version. `page_merges.rs` keeps the origin of each range until an invalidation has dropped it, so that a store which undoes an earlier one is seen too.
Pages that meet another client's lease are buffered without it, as in an outage, and are committed when it ends. They pin their base. If that client commits, `page_rebase.rs` compares their ranges in both versions, and moves them to the later one.

**Options.** The tester proposed the exclusive lease from the first page read on. But a page read does not say whether a store follows, and `numpy.memmap` maps read-write by default, so a second machine that only reads would get `SIGBUS`.
Waiting for the lease within the write-back would hold the mount's 64 background requests, and a killed process, for as long as a reader has its lock.
Releasing the lease after every write-back of a closed mapping would let two machines' mappings take turns, but `many_releases_do_not_block_the_write_back` then timed out. Only a merged one releases it.
Two cases still reach only the recovery directory and the log: the other machine has changed the same page, or has rewritten the file since the mapping's first page read. Linux sends whole pages, so no merge of those is right, and a closed mapping makes no call that could fail. The next unlock by its process reports the drop, if the mapping still exists.

**Cost.** A merge reads the range from two versions, and moves the mapping to the latest one.

**Test.** `closed_mappings.rs`.

[240](240-merged-mapping-stores-unwritten-value.md) has replaced the merge of bytes with one of whole pages.
