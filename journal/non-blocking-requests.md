# Keeping disk reads off the event loop

In 0.1.0 a cache miss read the disk under the share's lock, on the server's only thread. With cold data, read p99 on 40 servers rose
from 15 to 171 ms.

| Option | Drawback |
|---|---|
| Run each request on a thread pool | Two thread hops for every warm request, and the replacement of a share is no longer atomic |
| Make the share machine asynchronous | Every vote could be interrupted halfway, which the model checker does not cover |
| Fail with "not cached", load, and run the request again | A request can log a root before it misses, so each would have to be idempotent |
| Prefetch, run the request synchronously, read its data from an immutable view | Chosen. A prefetch that is incomplete blocks, so it needs a counter |

A request waits in its share's queue only for what its *mutation* reads. Data for the reply is read after the lock and the queue
are released, so a thousand cold reads of one huge file overlap. Queuing those too would have limited a file to one read for each disk
latency. The proof in an acceptance is read while the log syncs.

The queues belong to the server and not to connections. `PublishRoot` has no reply, so a connection drops its outcome, and a queue
driven by that outcome would lose the root and stall every request behind it.

In simulated time, with 1 ms on every disk read and no record cache, the p99 of 1,000 reads of 4 to 256 KiB a second rose from 4 to
5 ms. `cold_data.rs` asserts that, and that reads, edits, verification, catch-up and scrubbing make no blocking read after a restart.

A read still blocks if its cache entry is evicted between the prefetch and its use. The longest such gap is that of a proposal in
the backlog of a share that is catching up. The `blocking_reads_total` metric counts these.
