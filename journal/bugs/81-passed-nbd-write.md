# NBD applied a part of a passed write, and failed a passed trim

**Symptom.** Connection A was at its limit, and its client read no replies. A's write of blocks 0 and 1 was unread. B wrote block 0 and read `[B, zeros]`.
A's write then succeeded, and the disk held `[B, A]`. No order of atomic writes gives both results. A 1 GiB trim that 300 scattered writes had passed
got `EIO`, because its remainder had 2,911 runs and an edit holds 2,048. Write zeroes with `NO_HOLE` committed 1 MiB at a time.

**Cause.** [An earlier fix](new-unsent-reply-reorders-nbd-backlog.md) made a passed write skip the newer writes' bytes. We then believed that applying all
of it loses data. That holds only if its client has given it up. NBD does not order unanswered requests, so on an open connection either order is right.

**Fix.** One rule for every passed write:

- If one write that certainly is newer covers all of it, it succeeds without a change. It counts as applied just before that one, which no read can contradict.
  This keeps a guest's retry of the same block safe behind a proxy.
- Otherwise it is applied whole once its connection proves to be open, and not at all if that is closed.

`NO_HOLE` zeros are one upload. A write whose record of passing writes has expired needs the same proof, and no longer fails.

| Other option | Why not |
|---|---|
| Split the remainder into several edits | It fixes the trim and is even less atomic |
| Clear `CAN_MULTI_CONN`, and let a connection's first write close the previous writer's | It would delete about 800 lines, but break every documented client that writes on several connections. Not built or measured |
| Fail every passed write | A live client gets `EIO` on a healthy grid |
| Treat `NBD_CMD_DISC` as a closed connection, as before | A client that sends it and waits for its replies would get a false `EIO` |
| Free the range while a paused TCP client gives no proof, and wait without a timeout | Written and removed unrun: by reading, the earlier wait for a proof has closed such a connection by then |

**What failed.** Without the rule for `NBD_CMD_DISC`, a closed Unix socket counted as open until a reply had failed, and
`write_behind_a_closed_tcp_window_is_ordered_by_its_send_time` lost the newer write. A local socket now gets an early byte too, and a write that does not fail is its proof.

**Also fixed.** `deferred_count` never decreased, so after one deferred write the export recorded every later write.

**Cost.** A passed write on an open connection now replaces a newer one that it partly overlaps. `NO_HOLE` needs room for the whole range beside the old data.

**Test.** `passed_writes`, `write_that_a_write_and_a_read_have_passed_is_atomic`, `allocated_zeros_are_written_whole_or_not_at_all` and
`no_inversion_is_recorded_after_the_last_deferred_write` in `truckee-nbd`.
