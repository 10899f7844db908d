# A refused page failed another process's read once

**Found by.** A model tester, as a lead.

**Symptom.** One process stored into a stale mapping. Another process's `read` of that page failed once with `EIO`. The log named only the refused store.

**Cause.** Linux writes dirty pages back before a direct read, and gives their error to that call.

**Fix.** The mount answers the write-back with success once the page is in the recovery directory. It reports the drop itself at `msync`, `fsync`, `close`,
an unlock, `syncfs` and its exit.

**Cost.** `sync_file_range` no longer reports a refused page, and neither does a `syncfs` that Linux withholds from the mount. Neither commits anything, so neither
is an acknowledgement.

**Test.** `mappings::refused_page_fails_no_read_through_another_descriptor` in `crates/cli/tests/mount`.
