# An unsent NBD reply let an older write replace a newer one

**Found by** the model tester `clients`.

**Symptom.** A connection was at its limit, had an unread write, and its client read no replies. Another connection wrote the same range later. The older write won.

**Cause.** Such a client must not block the others, so its [backlog](new-nbd-backlog-order.md) was dropped, and the arrival order with it.

**Fix.** The backlog is only suspended. The export records the writes that pass it, and an older write then skips their bytes.

**What failed.** Nothing was tried and undone. Closing the connection would break a client that is merely paused.

**Cost.** Up to 262,144 records of about 100 bytes. Past that, the suspended writes get `EIO`. The other bytes of such a write appear after the newer write, so it is [not atomic](new-passed-nbd-write-is-not-atomic.md).

**Test.** `reconnects::unread_write_of_a_client_that_reads_no_replies_replaces_no_later_write` and `suspended_backlog_expires_before_its_inversions_exceed_their_limit`.
