# A refused page fails another process's read once (open)

**Found by.** A model tester, as a lead.

**Symptom.** One process stores into a stale mapping. Another process's `read` of that page fails once with `EIO`. The log names only the refused store.

**Cause.** Linux writes dirty pages back before a direct read, and gives their error to that call.

**Fix.** None.

**What failed.** Nothing was built. The mount could answer the write-back with success, since `msync` and `close` report the drop anyway. But where Linux
does not pass `syncfs` to the mount, that error is the only way in which it learns of the drop.

**Cost.** None.

**Test.** `mappings::refused_page_fails_no_read_through_another_descriptor` in `crates/cli/tests/mount` is an expected failure.
