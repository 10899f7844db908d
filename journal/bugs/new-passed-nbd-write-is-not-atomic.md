# An NBD write that a later write and a read have passed is not atomic

**Found by** the model tester `retest`. This bug is open.

**Symptom.** Connection A was at its limit, and its client read no replies. A's write of blocks 0 and 1 was unread. B wrote block 0 and read `[B, zeros]`.
A's write then succeeded, and the disk held `[B, A]`. No order of atomic writes gives both results.

**Cause.** [An earlier fix](new-unsent-reply-reorders-nbd-backlog.md) introduced it. A write in a suspended backlog skips the bytes of the writes that have passed it.
The final contents are those of the arrival order, but a read in between sees the newer write without the older one.

**Why it stays open.** No fix was built. Once the read has returned `[B, zeros]`, A's write has two atomic outcomes:

- It changes both blocks. An older write then replaces a newer, acknowledged one. That was the earlier bug, which loses data and is worse.
- It changes nothing and fails. A live client then gets `EIO` on a healthy grid.

So the read would have to include A's write, or wait for it. The first needs unlimited memory for A's requests. The second lets one paused client block
all other connections, because the ranges of unread writes are unknown.

**Test.** `reconnects::write_that_a_write_and_a_read_have_passed_is_atomic` in `truckee-nbd` is an expected failure.
Its control, `write_that_only_a_write_has_passed_is_atomic`, passes.
