# NBD: writes that outlive their connection

## Problem

A raw client sent 600 writes of 4 KiB while all servers were paused, sent `NBD_CMD_DISC` and closed after 3 s, wrote the
same blocks on a new connection, and flushed. 113 flushed blocks ended with the old data. Without any outage, 600 writes
followed by `NBD_CMD_DISC` and `close` left 271 applied, although the protocol says that the server must handle all
outstanding requests.

The code claimed that a closed socket drops its requests. That failed in three ways:

- At its limit of 256 requests the connection stopped reading, so it did not see the close.
- After `NBD_CMD_DISC` it rightly kept retrying, but each retry went to the end of the file's queue, behind the new writes.
- The first `EPIPE` ended the connection, with requests still unread.

Three other timings of the same experiment lost nothing, so the test covers four phases of the retry timers, three
backlog sizes and three ways to end a connection.

## Options

| Option | Why not |
|---|---|
| Detect the close sooner (`POLLRDHUP`) | The FIN waits behind unread data, a half-open connection never sends one, and writes before `NBD_CMD_DISC` must not be dropped |
| A new connection ends the older ones | `nbdcopy` and Linux use several at once |
| A new connection waits for the older ones' writes | Linux repeats a dead connection's requests on one that is already open |
| One queue that commits a batch at a time | It loses the pipelining of a proposal with the previous root |
| Order all overlapping writes | Busy blocks would stop sharing a version, even with one connection |
| **Order overlapping writes of different connections** | Chosen. One connection pays two map operations a write and never waits |

Ordering covers only requests that have been read. So the limits were split: reads wait for memory after they are read, and
only 4,096 requests or 64 MiB of writes stop the socket. A connection at that limit reserves the whole device for its unread
requests. My first sketch reserved it at the old limits. A client that keeps 64 reads of 1 MiB in flight is always at
those, and would have blocked every other connection's writes. The reservation also ends when the client stops reading
replies, and after 64 MiB.

What remains is a request that a network holds back until after the reconnect. Nothing in NBD distinguishes it from a new
request on a parallel connection.

## Losing the lease

Treating a lost lease as final would kill a guest's disk after a 12 s network fault and one harmless lock elsewhere. Taking
it back at once would make `lock break` useless against a busy export. The export waits 5 s and then takes it back. It gives
up, and releases the lease, only when the bytes have changed.

## Who can connect

The manual said that any local user can reach a loopback port, which gave every user of a render node the plaintext of a
disk. TLS or a secret export name would break `nbd://127.0.0.1:PORT`, which scripts use. The kernel knows the owner of the
other end of a loopback connection, so the export looks it up in `/proc/net/tcp`. `sock_diag` answers the same question
without a scan, but needs a module that some kernels and sandboxes lack, and the lookup happens once a connection. A
socket that its process has closed can be listed with uid 0, so an entry without an inode is refused: otherwise a client
could send a handshake and a write, close, and pass for root.
