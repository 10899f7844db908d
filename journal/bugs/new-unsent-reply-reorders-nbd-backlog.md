# An unsent NBD reply let an older write replace a newer one

**Found by** the model tester `clients`.

**Symptom.** A connection was at its limit, had an unread write, and its client read no replies. Another connection wrote the same range later. The older write won.

**Cause.** Such a client must not block the others, so its [backlog](new-nbd-backlog-order.md) was dropped, and the arrival order with it.

**Fix.** The backlog is only suspended. The export records the writes that pass it, and an older write then skips their bytes.

**What failed.** Nothing was tried and undone. Closing the connection would break a client that is merely paused.

**Cost.** Up to 262,144 records of about 100 bytes. Skipping bytes was not atomic, so [a later fix](81-passed-nbd-write.md) applies all or none.

**Test.** `passed_writes` in `truckee-nbd`, and `suspended_backlog_expires_before_its_inversions_exceed_their_limit`.
