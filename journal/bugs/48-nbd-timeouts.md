# NBD multiplied its outage timeout, and kept a vanished client

**Found by.** The model tester `connectors`.

**Symptom.** In an outage, queued requests failed after two to four timeouts. A client that vanished before it acknowledged a
reply kept its connection for about 15 minutes.

**Cause.** Each request's deadline began when it left its queue. Keepalive probes are not sent while data is unacknowledged.

**Fix.** The deadline runs from the later of the arrival and the start of the outage, and a request that leaves its queue
after that fails at once. Sockets have `TCP_USER_TIMEOUT`.

**What failed.** Counting from the arrival alone would fail requests that only wait behind others on a slow, healthy grid.

**Cost.** A client that accepts no reply data for 50 s is disconnected.

**Test.** `queues::outage_timeout_runs_from_the_arrival_of_each_request` and `tcp_peer::tests` in `truckee-nbd`.

**After review.** A model tester found that `TCP_USER_TIMEOUT` disconnected an `nbdcopy` that was stopped for a minute. The
option and that cost are gone: the export reads `TCP_INFO`, and closes only a connection whose data or window probes stay
unanswered for 50 s.
