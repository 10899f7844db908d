# Buffers, TLS records and the allocator

## Problem

At the studio's load the profile is flat. The kernel takes 42%, `memmove` 4% and the allocator 7%, and only one function of our own exceeds 1%.
Each process sleeps between requests, so our guess is that the cost follows the memory that a request touches. A received byte was copied
into a read-ahead buffer, rustls's deframer, a vector for its record, the frame buffer and its `Blob`. All but the deframer were newly allocated.

## Options

| Option | Result |
|---|---|
| A buffer for each connection | Not built. A server has thousands of connections, so each buffer would be cold |
| A few spare buffers for each thread | Kept. An idle connection still holds none |
| rustls's unbuffered API, or its kernel-TLS hand-over | In 0.23 neither has the exporter that writer proofs need |
| Extracting rustls's keys | It gives no way to update them after 2^24 records, so a busy connection would have to close. [Kept later](#where-the-keys-come-from) |
| rustls's handshake, and our own records from its traffic secrets | Kept. AWS-LC does the AES-GCM and HKDF, and tests run it against rustls |
| `Blob`s that are slices of the frame | [Built later](message-cost.md) for long records. Borsh decodes through `Read`, and a short record would pin its whole frame |

A received byte is now copied twice, and a sent byte once.

## Measurements

Both kept changes together, through NBD on ten local servers, in three alternating runs of 3 s jobs. They were not timed apart.
The host took CPUs away in four of the six runs, so all ranges but the first overlap.

| CPU for each operation, us | Before | After |
|---|---|---|
| 4 MiB writes | 94,375; 103,438; 106,015 | 85,546; 92,969; 83,047 |
| Lone 4 KiB read | 999; 1,334; 1,091 | 928; 1,102; 773 |
| Lone 4 KiB edit | 3,796; 4,429; 4,039 | 3,578; 3,881; 3,441 |
| Closed-loop mix | 1,212; 1,458; 1,428 | 1,289; 1,367; 1,127 |
| 1 MiB reads | 7,609; 8,929; 8,697 | 7,531; 7,623; 6,719 |
| The studio's load, whole machine | 2,294; 2,496; 2,338 | 2,617; 2,413; 2,068 |

## What gained nothing

We expected glibc's allocator to win at low load, because it reuses the block that was freed last. Two grids ran at the same time on a busy
machine. At 1,000 operations a second the servers took 1,242, 1,291 and 1,147 us with it, and 1,223, 1,281 and 1,163 with mimalloc. In a closed loop it took 12% more.

Earlier trials had found no gain from sockets on io_uring or from more NBD threads. Huge pages cost 5%, and a commit that blocks the event
loop took read p99 from 3 to 45 ms. None was built again.

## The generator's timer

Tokio rounds a deadline up to a millisecond, and so does its `epoll_wait`. That put 1.2 ms into every open-loop latency. A `timerfd` for each
client leaves about 0.1 ms. This corrects the measurement: older figures are that much too high, and the difference is no gain.

## The record layer by itself

The commit "Try rustls's own record layer behind a variable" gives both layers the same socket, buffers and allocator. The `loopback` example ran
them at the same time on one core, three times, in the development profile with optimized dependencies. Cells are microseconds of CPU for both sides.

| Request, depth | Our records | rustls's | Saved, by the median pair |
|---|---|---|---|
| Empty, 1 | 30.6; 28.4; 31.2 | 33.2; 30.9; 34.1 | 8% |
| Empty, 32 | 3.7; 3.3; 3.4 | 3.9; 3.4; 3.6 | 5% |
| Read 1.5 KiB, 1 | 36.7; 30.7; 33.9 | 41.3; 33.5; 36.9 | 8% |
| Write 1.5 KiB, 32 | 5.4; 5.4; 5.8 | 6.2; 6.2; 6.6 | 13% |
| Read 384 KiB, 1 | 352; 361; 391 | 499; 511; 555 | 29% |
| Write 384 KiB, 32 | 316; 323; 337 | 465; 458; 467 | 29% |

An idle connection holds 12 KiB instead of 26, and both take 1.05 ms to open. The layer was to be deleted unless it saved over 5%, so it stays.

## Where the keys come from

A writer's proof needs the exporter (RFC 9266), our records need the traffic keys, and one AES-GCM key is good for 2^24 full records. No supported interface of rustls 0.23.49 gives
the exporter, the keys and key updates together: `KernelConnection` comes only from an unbuffered connection, and only a buffered one has `export_keying_material`.

| Option | Verdict |
|---|---|
| `KeyLog`, with our own HKDF | Used first. It is a debugging interface |
| `rustls::kernel`, with a hash of the first traffic keys as the binding | Used in 8b17cf54. It was probably sound, but it is a construction of our own that nobody has analysed |
| rustls's own records | It has all three, and costs the CPU above |
| ChaCha20-Poly1305, which has no usage limit | Not measured. It cannot use the processor's AES instructions |
| Keys for updates from the exporter | That is a key schedule of our own again |
| A buffered connection, its exporter, then `dangerous_extract_secrets`, and a new connection in place of a key update | Kept. RFC 8446, section 5.5, asks only that a key stays within its limit |

We had rejected the last because a connection would close after 2^24 records, which small requests reach in an hour. But the limit is on AES blocks: 2^34, or 256 GiB.

Simply failing at the limit would be worse than it looks: a file's members carry equal traffic, so all ten connections would fail within one edit. So the caller replaces a
connection after 64 GiB, at the first moment when no request awaits a response, and the lane keeps its queue and its order. That costs one handshake. A connection that has no such moment stops
sending at 128 GiB. It does not stop earlier, because a written request may wait for a later one, and would then wait for its timeout. The record layer enforces the limit itself.
