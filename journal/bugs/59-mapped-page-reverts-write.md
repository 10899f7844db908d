# An old mapped page reverted a confirmed write

**Found by:** the model testers `mount` and `studio`.

**Symptom:** One process stored into a shared mapping while another wrote other bytes of that page and called `fsync`. About 1% of the confirmed
values went back to older ones. With `--pin`, a reader's `sendfile` had the same effect every time.

**Cause:** The kernel drops a write's pages before it sends the request. A fault in between read the old bytes, and the write-back sent the whole
page. With `--pin`, a reader filled the shared page cache from its own, older pin.

**Fix:** After it buffers a write, the mount drops those pages again, and only then replies. Until then it leaves the written bytes out of any
write-back of a page that was read earlier. A pin serves pages only if it is the inode's pin.

**What failed:** A three-way merge was the first design. It needs the previous bytes of each write, which costs a read from the servers, and it cannot
tell a store of the old value from no store. Keeping the range only while the `write` is in progress needs neither, because a store to those bytes is
then concurrent with the call.

**Cost:** One notification for each write to a file that has cached pages. Other writes pay nothing.

**Test:** `mapped_pages::page_that_was_read_before_a_write_does_not_revert_it` in `crates/mount/tests/simulated`, and
`mappings::pinned_reader_puts_no_old_page_into_a_writable_mapping` in `crates/cli/tests/mount`.
