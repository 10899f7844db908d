# Writes and locks between mounts

## The problem

A 0.1 mount accepted writes and locks without asking anyone, and reported a conflict at `close`. With two mounts and no
fault, 153 acknowledged increments under `flock` left a counter of 119, SQLite in WAL mode lost 180 of 407 committed rows, and
`echo >> log` lost 161 of 400 lines with exit code 0. The same runs now lose none. The rule is that a call which cannot be
honoured fails or waits before it reports success.

## When to take the lease

| Option | Verdict |
|---|---|
| At every writable `open` | Editors, `touch` and lock files open files that they never write, and would block each other |
| At the commit | This is 0.1 with a different error: the `write` has already succeeded |
| At a page read through a writable descriptor | It would protect stores before their write-back, but a load looks the same. Two machines that only read writable mappings would exclude each other, and a refused page read is `SIGBUS` |
| At the first write, truncation or lock | Chosen |

The lease travels with the promise round, which a new writer needs anyway. A writer that still had its ballot would pay one
round more, so a writable `open` no longer fetches the status that its lookup has just fetched. `open`, `write`, `fsync` and
`close` take 4 round trips, and each further edit 2. After another client's write, learning its ballot takes one more, with or
without a lease.

A new file's lease comes with its creation. Keeping it until `close` would deadlock two mounts that each open one lock file
with `O_CREAT` and keep it open, so it lasts 50 ms unless a write or a lock claims it. For the same idiom, `O_TRUNC` of an
empty file takes no lease.

The kernel reports the last close asynchronously, so a lock or lease outlives `close` by a moment. A non-blocking lock
therefore waits 0.1 s before it gives up. An explicit unlock waits for the servers instead, at one round trip.

## Which writes conflict

A lease orders writers, but says nothing of what a writer read before it got the lease.

- *Never conflict*, as on a local disk, turns every unlocked read-modify-write that 0.1 refused into a silent lost update.
- *Conflict only after a read* misses `lseek` to the end and then `write`, which overwrites another client's records. `fstat`
  carries no descriptor in FUSE, so the mount cannot know who has seen the size.
- *Conflict after any change since the open* is 0.1's rule, and makes waiting for a lease pointless.

The mount keeps 0.1's rule, reports it at the `write`, and moves the base at a lock, a read after a refusal, or a wait by a descriptor
that can have relied only on an unchanged size. A session remembers the first version after the last foreign change, so the
mount's own commits need not update each descriptor.

## Appends

A lease for appends would let one long-lived logger lock out all others, so each append is committed in its call. That moves the
commit of `echo >>` without adding one, but costs a program that logs through one descriptor a commit for each write.

I first buffered the appends that followed within a second of a committed one. The independent check saved the file by rename from
another mount in that second, and the buffered line was refused only at `close`. Buffering under a briefly held lease would be safe, but a
killed logger would then block all others for 12 s. Appends are buffered only under a lease that the mount holds anyway.

## What failed

- **Moving a descriptor's base at a read that covers its earlier reads** lost 34 of 48 members when Python's `zipfile` appended on two
  mounts. It finds the end first, and its buffered read of 1 MiB covers everything.
- **Verifying a lapsed lease before each write** stalled a writer for 30 s in an outage and then failed it; the existing outage
  test caught it. A paused holder gets a definite answer from the servers, so only that case refuses the write. Without an
  answer the write is buffered, and the condition on its commit protects other clients.
- **Failing a waiting write at the first failed commit**, as 0.1 did, gave `EIO` after 48,978 random overwrites with all servers
  up but overloaded. It also lost mapped pages, 128 of 20,000 in a 20 s outage, because the kernel marks a page clean before it
  writes it back. Writes now wait 30 s, and pages as long as it takes.
- **Identifying a closing process through `/proc/PID/stat`** can deadlock: `execve` closes descriptors while it holds the lock
  that this file needs. `/proc/PID/status` does not take it.
