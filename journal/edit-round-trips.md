# The round trips of an edit

## The problem

An artist's edit usually follows a pause or a colleague's save, and rarely covers whole segments. Each of those added a round trip.
`scripts/benchmark-edits BINARY --round-trip-ms 100` counts them on real mounts. The earlier counts are from runs at 30 and 50 ms.

| Edit | 6236483 | Now | Floor |
|---|---|---|---|
| After a pause: aligned; unaligned and cached | 2; 2 | 1; 1 | 1 |
| `open`, `write`, `fsync`, `close` after another mount's edit: aligned; unaligned | 6; 6 | 5; 5 | 3 |
| The same without a kernel, aligned | 4 | 3 | 3 |

## After a pause

A writer checks its head so that its version is within the servers' history, and so that it has heard of every snapshot.

| Option | Result |
|---|---|
| Skip the check under a valid lease | One round trip in a trial. But attribute changes pass a lease, so enough of them leave the outcome unknown for good |
| Run a freshness round beside each renewal | Six more requests every 2 s for each open file. Not built |
| A renewal reports the share's latest version | Chosen. It counts as the check if R shares report no unknown version, and adds no request |

An appender and a library writer without a lease renew nothing, and still take two.

## After another writer

The first promise was refused, only to reveal the rival's counter.

| Option | Result |
|---|---|
| Take counters from the clock or the version | One fast clock, or one backoff's large step, ends the gain for long. Not built |
| A share that returns a new root adds its promised counter | Chosen: one round trip less. The reader takes what over f shares reach, so liars cannot exhaust the counter |

A share omits the counter during a ballot's turn. Rivals would otherwise outbid a distant writer without the refusal that makes them yield.

I expected that to reach the floor, because the tests without a kernel did. On a real mount, the promise and the proposal take one round trip each, but `open` takes three
if the other edit is 0.5 s old, and two if it is 3 s old. A file that has just changed gets no cache lease, so the lookup does not spare the later requests their
own rounds. Those are probably the `getattr` of the permission check and the validation in `open`; they were not traced. Answering that `getattr` from the lookup would also answer an `fstat` long after an `O_PATH` open.

## Partial segments

A mount fetches them while it acquires the lease, and a queued edit during the previous proposal. An edit whose fetch is running waits for the next batch, so that it delays no earlier edit.
In the simulation, independent 512-byte edits take 2.52 round trips, against 2.99 with the cache and thus the early fetch disabled.

Such a fetch is always overtaken by a commit. Recording its proof would have replaced the new root's path in the tree cache, and made every lookup miss. An overtaken read now keeps those nodes.

The early fetch exposed [a test that had delayed the wrong request](bugs/54-lost-lock-overwrites.md).

## Eight live servers

Such a file needs all eight for its fast quorum. A trial confirmed as soon as seven had accepted. Ten servers on tmpfs, two killed, an idle machine with 32 cores, the studio mix at 2,000 a second, three runs of 2.5 s:

| | Edit p99, ms | Read p99, ms | Requests |
|---|---|---|---|
| After the timer | 7.1; 8.8; 7.8 | 4.2; 4.5; 4.4 | 30,600 to 32,000 |
| At once | 5.4; 6.1; 4.4 | 3.1; 4.2; 2.8 | 38,200 to 40,500 |

It was not kept. The first row always ran directly after the kill, and reads improved too, so a part of the gain is the order. The cost is certain: a second sync
on every server for each edit, while those servers also repair. A shorter timer [gained nothing on separate machines](repair-tail.md).

## SQLite in WAL mode

Each unlock drops the pages of the `-shm` file, because no notification only writes them back. The next access then ran a freshness round. Under a lock with a valid
exclusive lease it now gets the bytes that the kernel would have kept.

| A second | 6236483 | Now |
|---|---|---|
| Queries, loopback, idle machine | 1,451; 1,309; 1,195 | 2,935; 2,746; 3,208 |
| Queries behind the proxy, loaded machine | 18 at 50 ms | 4,219 at 100 ms |
| Inserts, loopback, idle machine | 200; 190; 175 | 239; 206; 260 |

An insert takes four round trips. It stores to the mapping under two locks, and each unlock renews the database's lock and commits.
That is the cost of durable unlocks. Exempting `-shm` files by name would remove it, since SQLite rebuilds them, but would break that rule for any other file with such a name.
