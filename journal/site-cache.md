# The site cache

## Problem

One file has ten servers, and 1,000 readers made them send 1,100 times its size.

## Options

These were argued, not built.

| Option | Verdict |
|---|---|
| Clients serve each other | Render nodes would need listeners, and come and go |
| A proxy for each share's requests | Clients choose different shares, so it would fetch and keep up to N of them |
| An HTTP cache | It could check neither credentials nor what it stores |
| The disk cache behind the servers' transport | Chosen. Admission, revocation and memory limits are the same code |

Caches are named in `client.toml` and not in the roster, since each site has its own.

## Sharing fetches

Rounding each miss to a MiB would amplify scattered reads 256 times. A lock for each MiB would make unaligned neighbors wait in a chain, and would share
nothing once the disk is full. Instead a miss joins the running fetches that overlap it, and starts others for the rest. A fetch is a task with a timeout
that waits for no request. A request registers before it reads the disk, so that a fetch which ends meanwhile is not repeated.

## History

Refusing `View::Retained` to a reviewer is not enough. Any client can get an old root, and could name it as a plain version while the cache still has it.
So the cache has k shares confirm the tree's hash, under the view that the caller may ask for, and relies on that for 1 s. One share would not do: a liar
could unlock the cache. The same round keeps a false hash from making the cache penalize honest servers.

## Slow caches

A fixed timeout fails when the site's link is the bottleneck: all clients would give up together, and multiply its load. So each client races the servers
for one range at a time, avoids the cache only if they win, and waits up to 10 s while the cache reports a queue. A lying cache can use that to slow large reads.

## Results

The first real run had 200 `get` commands read 32 MiB, and the servers sent 3.5 times the file, although the simulation showed 1.14. The simulated
clients had all asked for the status first. `get` does not, and its first round carried 256 KiB. A client with site caches now leaves that range to them too.

`scripts/benchmark-caches`, with two cold site caches and 12 servers on one machine, counts the record bytes that the servers send:

| Clients | File | Multiple of its size |
|---|---|---|
| 200 `get` commands, 50 at once | 32 MiB | 1.15 |
| 200 pinned mounts, 50 at once | 32 MiB | 1.15 |
| 1,000 `get` commands, 200 at once | 8 MiB | 2.28 |

That is 1.1 copies plus 7 to 10 kB for each client, probably the pages of the small directory, which no cache holds. In the simulation, 1,000 simultaneous clients
also cost 8 kB each for their rounds. So 1,000 clients stay under twice the size for a file of over 20 MiB (computed).
