# Transport: own frames over TLS, one task for each connection

## Problem

An edit is up to 20 requests and a read is 6, so CPU for each message sets the grid's capacity. A server has thousands
of callers, and neither side may trust the other to read, write or answer.

## Design

One task owns each connection. A caller's `send` appends to a queue and wakes that task, which encodes all that is
queued into one TLS write and decodes every buffered frame. The server polls pending outcomes in the same task.
Requests have no timer: identifiers increase, so a one-second tick looks at the oldest request only.

The task encodes a request, not `send`, because the writer proof depends on the connection's channel binding, which
does not exist until the lazily opened connection does.

## What each part gains

Each row removes one part. The figures are microseconds of CPU for each request, both sides, from the `loopback`
example. The four builds ran at the same time on a shared 32-core AMD EPYC virtual machine.

| Removed | Case | With | Without |
|---|---|---|---|
| Coalescing (one write for each frame) | empty, depth 32 | 4.1 | 17.2 |
| | read 1.5 KiB, depth 32 | 4.9 | 26.8 |
| The writer proof caches | write 1.5 KiB, depth 32 | 3.0 | 61.1 |
| 64 KiB read-ahead below rustls, which reads 4 KiB at a time | read 384 KiB, depth 1 | 316 | 398 |
| | write 384 KiB, depth 32 | 507 | 622 |
| | read 384 KiB, depth 32 | 577 | 558 |

The read-ahead's gain is within this machine's noise. It stays because it needs up to 16 times fewer system calls.

Depth 1 cost 83 us in that run, and a blocking 40-byte TCP exchange between two threads cost 59 us. With both threads
on one core, depth 1 cost 26 us. Most of the cost is therefore the kernel's wakeup, and only fewer messages reduce it.

## Failures and wrong guesses

- **Charging replies only when they exist.** The first budget counted unsent replies and refused large ones past the
  limit. A test with 50 well-behaved bulk readers was refused: all of them had started reads before any reply was
  charged. Large reads now reserve an estimate before dispatch and wait in arrival order. The refusal remains as the hard
  bound, because only the handler knows a file's encoding.
- **A tick on every open connection.** The caller's first version woke once a second even when idle, and a server keeps
  connections to hundreds of peers. An idle connection now sleeps until its idle timeout.
- **Large writes at depth 1 cost more than at depth 32**, 873 us against 412 us. With glibc's trim and mmap thresholds
  raised through the environment, they cost 395 us and 338 us. The allocator returns each large buffer to the kernel
  and faults it in again. That is a setting of the binary, so the transport has no buffer pool.
- **The first handshake of a process is slow.** A one-connection test took 53 ms, mostly in AWS-LC's CPU jitter
  entropy source, and 7 ms when built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`.

## Alternatives that were not built

- **Pings from the caller.** A server that has stopped reading for backpressure cannot see a ping, and would look dead.
  It sends heartbeats instead, so a 60 s request survives a 5 s stall timeout. Heartbeats do not lower the latency
  estimate or extend a request's lifetime.
- **Sending a writer proof once for each connection.** Both sides would have to agree on what is evicted. Repeating the
  proof costs 64 bytes a request and needs no agreement.
- **Pausing pending outcomes while the socket is full.** A paused future may hold a share's lock, so one slow reader
  would block other callers.
- **`tokio::sync::watch` to wake connections for a new roster.** It spreads waiters over its lists at random, so the
  wake order would differ between two runs of one simulation seed. Connections use one `Notify`.
