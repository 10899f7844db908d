# Uploads that end with every share

## The problem

On 40 machines, uploads of 1 GiB files ended with 27% of their shares missing. Each of those was then rebuilt from three
peers, which took edit p99 from 17 to 144 ms. A `put` also failed at the fourth server of a rolling restart.

The old rule gave each share one second, plus the time that the upload had taken "otherwise". It counted all time after the
*oldest* step had a quorum as waiting. But the fast servers run a whole window ahead of the slowest, even one that is 10%
slower. So the oldest step always had its quorum, all time was waiting, and the three slowest went after a second each.

## Pacing

A share is now charged only while the *newest* step has a quorum too, so that the fast servers are idle. That fraction of the
time is one less the ratio of the rates. The rest earns credit: as much again in the first 250 ms, and three times as much later.

Simulated time, with 20 ms for each append except on the named servers:

| Upload | Slow servers | Time | Shares that caught up afterwards |
|---|---|---|---|
| 96 MiB | None | 1.97 s | 0 |
| 96 MiB | 24, 30 and 50 ms | 4.86 s | 0 |
| 96 MiB | 500 ms | 2.61 s | 1 |
| 5 MiB | None | 145 ms | 0 |
| 5 MiB | 500 ms | 283 ms | 1 |

On the 40 machines, nothing was rebuilt after the uploads any more, and edit p99 right after them was 13.3 ms.

The second row is the price: a server, or a liar, can make a long upload four times slower. Credit is capped at 10 s, or a
disk that fails late in a long upload would be waited for through minutes.

## Rejoining

| Option | Verdict |
|---|---|
| Buffer what a share misses | Not built: 20 s of restart is gigabytes |
| Read the source again | Not built: a pipe cannot, and new salts would change the hashes |
| The server fetches from its peers' stagings | Not built: it needs a new task and its limits on every server |
| The client rebuilds the difference from k stagings | Chosen. It reuses the tree walk and the verified fetch, with a root that the client computes |

Two wrong guesses, both caught by tests:

- We compared stagings only after a lost connection. A server that loses power between two steps loses answered appends,
  and the pool reconnects without any error. After ten such restarts no share was complete. Stagings were then compared every 4 s, until steps became durable.
- Any dropped share got two refills of at least 3 s. A server 25 times slower then made a 2 s upload take 8.2 s. A drop for
  slowness now uses up one of the two attempts, and the timeout grows with the upload's age.

The upload pauses during a refill. If moves replace all but k - 1 of its members between two steps, it fails as unavailable.

## A restart of all servers

A refill needs k complete stagings. When every server was killed at once, each had lost different answered appends, so none was complete.
The client also dropped all ten shares at their first refused connection.

| Option | Verdict |
|---|---|
| Keep answered appends until a later sync step | Not built: a second window for the same 40 MB |
| Answer each step after its sync, and resend it until a quorum has it | Chosen. The periodic comparison is gone. Beside any small request, appends were already answered this way |

The first version synced only appends. A power loss in the first second then took the staging's creation with it.

## `check` directly after a write

On a saturated disk, `check --verify` after `put` called two of ten shares stale. The upload had dropped them as four times slower,
and `check` gave their catch-up 2 s. Never dropping a live share would break the limit of twice the time beside one slow server.
So `check` waits instead: 30 s for a share whose connection is alive, and still 2 s for a refused connection or a full disk.

At first it waited only for servers that said they were busy. A catch-up on a slow disk makes no request wait long enough for that.

## Creation

A creation waited a second for a silent server's probe. It now gives the last quarter of its servers as long as the others
took, and then prefers others. In the simulator the slowest of 20 small uploads takes 22 ms with twelve healthy servers:

| With one server 400 ms away | Slowest upload |
|---|---|
| The deadline alone | 1,051 ms. Cached answers made each replacement look slow, until only the slow server was left |
| And six round trips for a new connection | 48 ms |
| And spares probed during the wait | 38 ms |

If the file needs the slow server's rack, the creation still waits. Leaving it out would cost the file its tenth rack.
