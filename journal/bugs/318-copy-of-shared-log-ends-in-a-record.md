# 318. A copy of a shared log ended inside a record

**Found by** a model tester of the mount's fixes, also on the build before them.

**Symptom.** `shutil.copyfile` of a log with a local and a remote appender succeeded, and lacked the end of one append, in 7 of 278 copies.

**Cause.** Linux raises its size by the length of a local append, wherever that lands, and `sendfile` stops there without a request. A page read during the append had accepted any size up to the append's end as the kernel's. The pages then stayed verified, since the append followed their version directly.

**Fix.** Before the reply to an append that ends elsewhere than Linux expects, the mount resets the verification and drops the last page. A write in progress vouches only for its exact end, and not at all after such an append. Equal sizes in the last 16 replies no longer prove the kernel's size, because Linux adopts none during a write.

**Options.** A probe before the reply is not adopted, for the same reason.

**Cost.** One invalidation for such an append, if the inode has pages, and a probe at the next page read. Reads that passed wrongly now meet bug 243: its stalls rose from 4 s to 6 s, and 7 of about 1,230 copies failed with `ESTALE`, where 14 of 840 had been cut.

**Test.** `copy_includes_an_append_that_has_landed_past_the_cached_size`, on a real mount. Another mount's lock holds the append in progress. Also `waiting_append_does_not_verify_a_size_that_an_earlier_append_has_raised`.
