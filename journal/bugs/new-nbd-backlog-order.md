# An older NBD write replaced a newer one that arrived behind a backlog

**Found by.** A model tester.

**Symptom.** During an outage, connection A reached its limit of unanswered writes. B wrote "old" and disconnected. A second later A wrote
"new" to the same range and got success. The file ended with "old".

**Cause.** A backlog had one sequence number, and every write that was read from it inherited that number, even one that arrived later.

**Fix.** A backlog has a list of stream offsets with sequence numbers. Before a write gets a new number, the export records how many bytes
each backlog's socket has received (`FIONREAD`). While several connections have a backlog, it also does so on a 1 ms timer.

**What failed.** Nothing was tried and undone. `FIONREAD` alone is unsafe on TCP: with a closed receive window, a lost connection's last
writes are still in the client's send buffer, and would replace newer ones. So once a quarter of the receive buffer is allocated
(`SO_MEMINFO`), the next 64 MiB keep their precedence as before, until the socket is empty.

**Second fix.** That precedence kept the symptom on such a TCP connection. With a closed window, the export receives the same bytes whether A's client
sent its write before B's or after it. But the order matters only if one of the two connections was given up, since NBD does not order unanswered writes.
So the export records each applied write that has passed an earlier arrival. Before the passed write starts, its connection must prove to be open.
Otherwise it changes only the other bytes, as in arrival order. It then gets `EIO`, because it may have been the newer one.

The model tester `breakcore` showed that this gave `EIO` to a live client whose earlier proofs had used all four early bytes. One byte is now reserved for this proof,
and only silence ends its wait. The test is `passed_write_succeeds_after_many_proofs_without_a_reply`.

We rejected two designs without building them. `EIO` for every such overlap would fail `fio` with several busy connections. Ending the precedence at B's
`NBD_CMD_DISC` misses a client that has vanished, and a request behind B's own backlog.

**What stays open.** A connection that was given up and still acknowledges output looks like a live one, as for [delayed writes](45-nbd-delayed-write.md).
Writes behind two backlogs that arrive within one timer interval are ordered by the age of their connections.

**Cost.** One more descriptor for each Unix connection. While a backlog exists, one or two system calls for it at each wakeup of a
connection with a backlog, and at each write of another connection. A write that the network or a proxy still holds no longer gets precedence
from a backlog whose length is known. It follows the rules for [delayed writes](45-nbd-delayed-write.md).
A passed write waits for a round trip and up to 40 ms. A live client gets a false `EIO` for it if it sends `NBD_CMD_DISC` before the reply, or acknowledges no output for 4 s.

**Test.** `reconnects::write_behind_one_backlog_is_ordered_by_its_own_arrival`, `writes_behind_two_backlogs_are_ordered_by_their_own_arrival`
and `write_behind_a_closed_tcp_window_is_ordered_by_its_send_time` in `truckee-nbd`. Also `receive_status_reports_flow_control`, and the two tests in
`delayed_writes` that name a flow-controlled backlog or connection.
