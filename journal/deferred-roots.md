# Sending the root with the next request

## Problem

A 4 KiB edit took 20 requests and 33 kB. Ten requests only delivered the root, even when a proposal followed at once, because the
siblings that spare a server a disk read had no other carrier. An artist edits about five times a second, so the 2 ms timer almost
always won. A plain 400 ms timer had taken other clients' read p99 from 6 to 311 ms.

## Method

`deferred_roots.rs` and `busy_reads.rs` in the test kit's scenarios, on simulated time: 4 KiB operations at random times and offsets
of a 4 MiB file. The bytes are frames in both directions, without TLS.

| Change | Figure | Before | After |
|---|---|---|---|
| The root and its siblings travel in the next proposal or read | Requests for an edit at 5 a second | 20 | 11.2, and 10.5 beside 20 own reads a second |
| | Bytes | 33 kB | 26.6 kB |
| The proof comes from the client's cache | Bytes, with a cache that starts empty | 26.6 kB | 25.8 kB |
| A reader beside a busy writer sends one waiting request with its first round | Round trips for a version, at 1,000 edits a second | 1.71 | 1.44 |

Ten real servers and 60 clients at five edits a second each gave 11.4 requests. With four readers beside a writer, `message_costs`
shows a read p99 of 10 ms before and 9 ms after; the client's cache arrived between those two runs.

## Who waits

A server sends the writer a notice when another client opens, reads or takes over the file, at most every 20 s. A flag in the
acceptance would come too late for a root that is already waiting. A notice for each waiting reader would make most of its reads take
two round trips, so the writer stays prompt for a minute. Only the first read after a longer pause takes two.

Clients can share a credential, so the server tells them apart by their connections.

A writer defers only after four versions in close succession. A single save has no next request, and a writer that is killed with
a deferred root costs the next reader a recovery of about a second. For a steady writer that is now the normal result of a kill.

Applying a root reads a tile of hashes. That used to happen between edits, and would now have delayed the request that carries the
root. So a server starts that read when it accepts the proposal. With a cached proof, no server then reads its disk on an edit's path.

## Misses

**20 kB.** The ten records are 15.0 kB. Each server also gets roughly 330 bytes of signed proposal, 270 of parent root, 130 of siblings
and 100 of file identifier and writer proof. By calculation, removing the fields that repeat within a message saves 1.5 kB, and coding
each proposal against the previous one on its connection reaches about 21 kB. Neither was built: the second needs state for each file on
both ends, and at this size the cost is in the packet, not its length. A later entry [builds it](edit-wire-bytes.md).

**1.2 round trips.** A busy writer's next root reaches a server half a cycle after the read on average, so waiting cannot do much
better than 1.45. Neither way to avoid the wait was built. Returning a proposal that eight shares hold gives no root, and the mount
and HTTP need one. Acknowledging edits only after their root is on W shares adds a round trip to each.

A later trial measured the first way, by ending the round at eight durable acceptances. It took 1.23 round trips when the reader asked eight shares,
1.15 with nine and 1.12 with ten, against 1.45 with six; each also sends the one waiting request. It was not kept. It would serve only `File::read`, for
40% more requests. It also lets a reader make a decision visible before the writer knows it. The writer's own reads could then no longer ignore
its proposal in flight, so they would wait for its sync, and fail while it is undecided. That changes the safety argument, and lengthens the tail of every artist's reads.

**20,000 edits a second of one file through NBD.** Medians of three alternating runs of 8 to 10 s, with ten servers on one quiet
32-core machine. The later commit has every change to the store and the transport too. The runs took half the CPU, but NBD is no
faster, and what limits it was isolated [later](one-busy-file.md). The skew of the last row merges edits within a batch, so it is not comparable with the others.

| Edits a second | 38dc9cb | c06e825 |
|---|---|---|
| fio through NBD, uniform offsets, depth 64 | 6,048 | 5,888 |
| The same, depth 256 | 7,873 | 8,416 |
| `truckee bench`, Zipf 1.1, depth 256 | 20,458 | 22,091 |

## Profile afterwards

At five edits a second for each file, in an optimized debug build on a busy machine, `sendto` is 31% of the client's CPU, coding 4% and
signing 4%. A sequential MiB through NBD costs the client 4.9 ms: 31% socket calls, 16% hashing, 14% copies, 11% AES and 8% the
erasure code. The writer's own logic was not worth changing in either.

On separate machines with a round trip of 10 ms, another client's read took 16.7 ms on average beside 1,000 edits a second, and 11.2 ms without them. That is 1.49 round trips, in one run of 12 s.
