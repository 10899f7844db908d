# Transfers failed on a busy link that never stalled

**Found by** the model testers `protocol`, `stress` and `admitted`.

**Symptom.** On links of 10 to 200 Mbit/s, `get` and `cp -r` exited with 4 and a `put` of 4 MB with 5, while the link ran at its full rate.
A server with 30 Mbit/s never caught up. `get` failed after ten seconds of SIGSTOP. `check` gave up on a share that was still copying.

**Cause.** Every step had a fixed deadline from the moment that it was queued, and nothing bounded the queue. Late fetches were hedged to all
ten shares, which tripled the load of the link that was the bottleneck.

**Fix.** Connections record when bytes of a request, or of those before it, move. Servers report that for requests with a new heartbeat,
since a socket's send buffer hides it. A step's deadline and its hedges follow that record while over f servers show it, so an honest one
does. Pauses of the process are subtracted. Large transfers wait for a window for each direction, sized by the measured rate. Lookups,
probes, salvage and a takeover's fetches use the same mechanism. `check` goes on while a lagging share's server reports more copied bytes.

A catch-up of 48 MiB at 1 MB/s still took 127 to over 150 s if the link carried its connections in bursts. A fetch that waited behind other servers'
replies showed no progress of its own and was hedged, and those replies delayed the next fetch. Now the link waits of any download postpone a bulk fetch's first hedge, by up to 1.5 s.

**What failed.** Two simpler designs were rejected on paper. Counting any received byte lets one slow liar block a read. Counting only whole
replies fails one inline proposal on a slow uplink, where all ten copies arrive at the end.

**Cost.** A process starts with 4 MiB of downloads and about 3 MiB of uploaded data in flight, so its first large transfer takes one or two
more round trips. Each round allocates one record. An outage during queued transfers is reported up to 2 s later, still within 10 s of the
last progress. A lying server can hold `check` for ten minutes. The wire gains the frame `Receiving` and the request `GetRebuiltBytes`.

**Test.** The scenarios in `slow_links`, on a simulated network with limited link rates.
