# What a message costs beyond the floor

## Method

Every CPU figure here is from a busy machine, where absolute times swing by 2x. The compared programs ran at the same moment, and open-loop
pairs then repeat to about 2%. The floor is a program with the same messages, TLS, client cryptography and log write. It has no store, tree,
checkpoint, NBD connection or async runtime.

## Counts for a lone 4 KiB read through NBD

We expected surplus system calls, and `strace` showed none.

| | Each of six servers | Client |
|---|---|---|
| System calls | `epoll_wait`, `recvfrom`, `sendto` | 6 sends, 6 receives, 2 for NBD, and an `epoll_wait` for each wake-up |
| Reads that end in `EAGAIN`; `eventfd` writes; spawned tasks; thread hand-offs | 0 | 0 |
| Wake-ups (the floor has 6.7 in all) | 1 | 3, of which 1 is NBD's |
| Task hops | 0 | 1 to and 1 from each connection |
| Timers | 0 | 1 for the round |
| Allocations | 5 | 71 |
| Clock reads, about 1% of the CPU | 7 | 49 |

A disk request adds an `io_uring_enter`, a wake-up and often one `epoll_wait` that ends in `EINTR`.

## Changes, each by itself

| Change | Gain | Kept |
|---|---|---|
| NBD reads of 128 and 256 KiB stay on the export's thread | The export's CPU for the studio's reads: 222 to 166 us | Yes |
| [Admission](client-cache.md#admission) to the client's cache | The same: 260 to 237 us | Yes |
| Records of 16 KiB and more travel by reference, as a frame's attachment | 1 MiB reads: 5% on the servers, 4% in the export. Lone 256 KiB reads: none. The studio's load: 0 to 4% | Yes |
| A server's connections tick together, at most four times a second | Not timed. It replaces a wake-up for each active connection and second | Yes |
| The writer's previous proposal needs no signature check | Not timed. Such checks were 1.3% of an export's profile in the closed loop | Yes |
| Fat LTO with one codegen unit | 6% on the servers and 5% in the client, at the studio's load | No. The last crate builds on one core for minutes, and the package has a profile-guided build |
| Thread-local free lists in front of mimalloc, so that the last freed block is reused | 2.5% on the servers, 4% in the client | No. It is an unsafe allocator of our own |
| Linking the 910 hot functions next to each other | Under 2% | No |
| Scanning for recoveries only when one can be due, in place of 20 times a second | None | No |

The first two explain why the exports' part of the closed-loop mix had risen by a quarter.

A long record is now copied once on each side: from its slots into the reply, and from the decrypted TLS record into the frame.
We expected more from removing the other two copies. Their cost was probably the first touch of cold memory, which the next step now pays.

## What remains

Plain release builds, ten servers, files of 256 MiB or less in memory, and runs of 4 to 20 s. Cells are microseconds of servers + client, without fio.

| Load | `38dc9cb` | Now | Floor | Target |
|---|---|---|---|---|
| Lone 4 KiB read, median of three | 436 + 275 | 355 + 251 | 170 + 87 | 500 |
| The mix at depth 16, one export, median of three | 1,035 + 298 | 674 + 272 | 130 + 71 | 400 |
| The studio's load, mean of two, with the generator | | 1,270 + 615 | 516 + 355 | 1,250 |

| Percent of the CPU, servers / client | Lone read | Mix at depth 16 | The studio's load |
|---|---|---|---|
| Kernel: sockets and wake-ups | 49 / 48 | 18 / 25 | 24 / 36 |
| Kernel: disk, page faults and the rest | 4 / 10 | 20 / 9 | 17 / 6 |
| Cryptography and hashes | 5 / 6 | 7 / 18 | 6 / 10 |
| Store and caches | 8 / 2 | 17 / 3 | 13 / 3 |
| Server, client and protocol logic | 8 / 9 | 7 / 13 | 9 / 12 |
| Transport and Borsh | 7 / 5 | 5 / 5 | 6 / 7 |
| tokio and futures | 8 / 6 | 7 / 4 | 8 / 7 |
| Allocator and copies | 6 / 8 | 11 / 15 | 10 / 10 |
| Standard library and the rest | 5 / 6 | 8 / 8 | 7 / 9 |

For a lone read, the first three rows are 370 us, so the target would need half of all other code to go. In the mix they are 445 us, which is already over
the target: the floor writes no checkpoint, and wakes processes 1.9 times for each operation in place of 4.5. At the studio's load they are 920 us.

The rest is flat. Even a function of a few instructions takes 0.3%, and code layout gains nothing, so we attribute it to data that has left the processor's
caches while the process slept. The machine has no hardware counters to confirm that. Only fewer objects for each request would lower it: one event loop that
owns the sockets, shares and ring, without tasks, channels or shared pointers. That is a rewrite of the server and of its simulation, and was not tried.
