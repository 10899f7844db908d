# Opening a file in twelve requests, and detecting a pause

## The problem

`open`, a small `read` and `close` took 38 requests: rounds of six for the directory, the file and the read, ten pins and ten releases.

## The pin

A pass now pins its version at its second request or after 50 ms. Servers keep a replaced version for 2 s, unless they are over half full. On those, a rewrite within the 50 ms can fail the pass, where the window used to be one round trip.

## The third round

| Round to omit | Verdict |
|---|---|
| The read's | Promise 1 forbids it |
| The file's | A mapping or an empty file makes no read, so its version would depend on the client's clock |
| The directory's | Chosen, if the servers' clocks in the file's round confirm the directory's lease |

I had assumed that the directory's round protected an `open` after a hypervisor's pause. It did not: it refused a changed entry only once the lease had ended, which a stopped clock never shows.
So the new rule is stronger as well as cheaper. An `open` whose directory has no lease still takes 18.

## Comparing clocks

| Option | Verdict |
|---|---|
| The median wall clock of a round | Each file has other servers, so any skew among them would keep ending all leases |
| Any one server's jump | A liar could turn the leases off |
| Jumps of over f servers' boot clocks, each against its own earlier readings | Chosen. A jump back counts too, since the servers may have rebooted during the pause |

Drift accumulates until it looks like a pause: by computation every 33 minutes at 50 ppm, for one round on each leased file.

The absence of a jump confirms nothing, because a slow first reading can hide one. So a confirmation compares the new upper bound with the first lower bound, which must precede the lease. Past a round trip of 0.1 s none succeeds.
The model checks this rule with two mutations. It assumes that the servers were not paused with the client.

A read under `read_leases` that sends nothing still cannot see a pause. So they remain an option.
