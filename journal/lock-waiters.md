# Locks without false refusals

Ordinary programs met six refusals that a local disk never gives. Each had its own cause.

## Waiters

Two processes that took turns on one mount starved a second mount for a minute: the lease never became free, and waiters only polled.
The first lease design rejected a queue because ten servers see arrivals in ten orders. Tickets avoid that agreement: the waiter
picks one above the highest that over f servers report, and ties go by client id. A wall-clock ticket would save a round trip, but a
machine whose clock is an hour behind would always win.

A queue with polling alone would leave the lock idle for half a poll interval at each handover, so servers tell the next waiter. A
delayed reply could have carried that, but every reply is a sample of the server's latency, and counts toward the connection's
pending limit. So the transport got a notice frame. Nine handovers take under 200 ms of simulated time, which is one poll interval.

The price is that a handover between two processes of one mount now releases and reacquires the lease, which takes two round trips.

## Readers

Any lock through a writable descriptor was exclusive, so that SQLite's WAL mode and QEMU stayed on one machine. SQLite opens even a
reader's database for writing. Read locks are now shared, which needed two more rules. WAL mode keeps only a read lock on its shared
memory, but takes a write lock first, so the lease stays exclusive after one. QEMU uses nothing but read locks and `F_GETLK`, so a lease
carries its ranges. The second WAL client now fails with "locking protocol" instead of "database is locked".

Changing ranges needed an order among one lease's requests. The model shows that the mode needed it already: without the revision,
a downgrade that arrives after the next upgrade lets two clients hold conflicting leases.

## `exec 9>lock; flock 9`

| Option | Result |
|---|---|
| Truncate despite the lease | The holder's next commit conflicts, and it loses its lock |
| Defer the truncation to the first lock or write | `: > file` would exit with 0 and change nothing, since shells ignore `close` |
| Wait in every truncating `open` | Saving over a scene that a colleague has locked would hang |
| Wait if the file is tiny and explicitly locked | Chosen. The size is a guess at intent, but a wrong guess only swaps a wait and an error |

## False deadlocks

An unlock erased the waits for its owner before it changed the table, and a downgrade never did. A wait now names the table's
revision in which it was found, and any change voids it.
