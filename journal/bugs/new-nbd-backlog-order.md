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

**What stays open.** The symptom remains on such a TCP connection. With a closed window, take two executions: A's client sends its write
before B's, or after it. The write stays in the client's kernel in both, and the export receives the same bytes at the same times. The first
must end with B's data, so the second does too. Between a quarter of the buffer and a closed window, the same choice is only a safety margin.
Writes behind two backlogs that arrive within one timer interval are ordered by the age of their connections.

**Cost.** One more descriptor for each Unix connection. While a backlog exists, one or two system calls for it at each wakeup of a
connection with a backlog, and at each write of another connection. A write that the network or a proxy still holds no longer gets precedence
from a backlog whose length is known. It follows the rules for [delayed writes](45-nbd-delayed-write.md).

**Test.** `reconnects::write_behind_one_backlog_is_ordered_by_its_own_arrival`, `writes_behind_two_backlogs_are_ordered_by_their_own_arrival`
and `unread_byte_count_is_unknown_under_flow_control` in `truckee-nbd`. `write_behind_a_closed_tcp_window_is_ordered_by_its_send_time` is an
expected failure.
