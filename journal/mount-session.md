# A mount that does not inspect its callers

## The problem

To join the requests of one system call, and to follow data between processes, the mount read each caller's registers, memory,
I/O counters, descriptors, ancestry and name. Directed tests found what that cost:

| Reader | Fault |
|---|---|
| `/proc/PID/mem`, for the length of a `readv` | It needs the lock of the caller's address space. A thread that holds it in a page fault on the mount waits for a request thread, and all of those wait for the lock |
| I/O counters | AIO changes none, so sequential asynchronous reads looked like one call and got `EINTR` |
| The name `sync` | `sync otherfile` published every unfinished rewrite |
| Ancestry and pipes | `n=$(wc -l log); mv log log.1` was refused |

Each could be patched, but the guarantees would still depend on the caller's user and namespace. All readers went. What remains is the
thread group ID. The start time that told reused IDs apart came from `/proc/PID/stat`, which blocks during an `exec` that is closing one of
our files. The inode number of a pidfd serves the same purpose and never blocks.

Four guarantees went with them: a call of any size as one version, `> file` as one rewrite, a base that passes between a script's processes,
and a lost lock that restricts its holder's children. For the last I considered refusing every process on the mount while any lock is lost.
One idle program would then block all saves of an artist, so I did not. The locked file itself is protected from every process, which covers
`flock f cmd` where `cmd` saves `f`. It is matched by path as well as by ID, since the new holder may save by a rename.

That left `flock lock cmd`, with a separate lock file, overwriting the new holder's save in silence. So the choice was reversed for write locks:
a visible refusal is better than a loss, and it needs another client to have taken the lock meanwhile. Viewers keep read locks for hours, so those
still restrict only their holder.

Requests had been limited to 255 pages and one byte, so that a short one marked the end of nearly every call. Now that the request is the
unit, a 1 MiB append must be one, so the limit is 1 MiB. `dd bs=1M` then never sends a short request, which is why the wait for one is bounded.

## One owner

The session had three mutexes with an order among them, and 91 places that took one. Whether a step was safe depended on which the caller held.

| Option | Verdict |
|---|---|
| A task that owns the state, and a channel | Each buffered write would wake another thread and wait for it |
| A state machine behind one mutex, driven on the caller's thread | Chosen |

The `committer` lock became a rule: `must_defer` holds back the events that must know a commit's outcome. The `writer` lock became a
queue of waiting changes. No existing test of the mount needed a change for this step.

The record of the kernel's pages had nine events of its own. None could be deferred or unblock another, so they are now plain calls under the same mutex.

## The size after a mapping

I first suspected a race, but it failed every time with one thread. A `getattr` that found stale pages invalidated them before it replied,
and any notification makes the kernel discard the replies in flight. So `fstat` returned the new size while the inode kept the old one.
A reply with another size drops the pages by itself, so the mount now sends nothing. If a second thread has asked within a second,
its older reply could displace ours. Then the mount raises the size with a store before it invalidates.

One case remains. Another client rewrites and grows the file, the inode keeps old pages for one thread, and a second thread maps an old descriptor
at the size from `fstat`. `filemap_fault` raises `SIGBUS` past `i_size` before it calls the file system, and `getattr` does not say what will follow it.

| Option | Verdict |
|---|---|
| `fstat` reports the old size | It hides an acknowledged write, and a `read` of that many bytes silently truncates the new version |
| Raise `i_size`, with or without dropping the pages | The first thread's `sendfile` silently mixes two versions |
| Keep both sizes | Chosen, because it returns no wrong data. A test reproduces the fault |

The source of Linux 6.18 still has that check first in `filemap_fault`. `fuse_file_mmap` sends no request, and a descriptor never changes its inode.
So one inode cannot serve two sizes: the limit is Linux's, and the choice among the three results is ours.

## Callers outside the PID namespace

They all have the ID 0, so a child's `close` at `exec` published its parent's unfinished rewrite. `fuse_direct_io` and `fuse_flush` also name the caller's table of
descriptors, as the lock owner. So the mount records the owners that have written a descriptor, and removes each at its `close`, before Linux can reuse its address.

An `open` names no owner. Ignoring every `close` before the first write would let `: > f` succeed uncommitted, so such a `close` still acknowledges the truncation.
In return, an opener that has not written does not end the rewrite of a child that still writes.

## A truncating open of a locked file

A shell closes a copy of its descriptor before `flock 9`, and ignores the result, so `exec 9>f` must wait in the `open`. At first only files of up to 512 bytes waited.

| Option | Verdict |
|---|---|
| Defer the truncation to the first write or lock | `: > f` would be dropped in silence |
| Wait only if the process has not read the file | A script that first reads the holder's PID gets `EBUSY` |
| Every truncating open waits for a write lock, unless it has `O_NONBLOCK` | Chosen. Linux treats an open of a leased file likewise. A writer without a lock still causes `EBUSY` |

## Stale descriptors by range

Two mounts that edited blocks 1 GiB apart refused each other in 30 of 30 edits. Now in none.

| Option | Verdict |
|---|---|
| Hash the bytes of each read, and read them again | Costs CPU on every read, and the whole data on a conflict |
| Compare tree hashes at each foreign version | A reader of a busy file would compare all its ranges at each read |
| Compare tree hashes at the write | Chosen. An uncontended edit pays nothing |

Servers keep a replaced version for 2 s, so a descriptor that has read and is still open at the next one-second tick pins its version.
The ranges alone would lose data in one case: an archiver takes the size from `fstat`, which names no descriptor, and writes there after another
client has appended. So the part of a write past the known end is compared too, with holes equal to zeros.

## Silently dropped connections

`close` of an 8 MiB write failed after 7.0 s with all servers up. The bulk connection took 5 s to count as stalled, and the retry's first
request then stalled on the equally dead interactive one. A second attempt in the mount would have hidden that for the mount only, and doubled the time to
report a real outage. Now a stall also closes the other connection, unless that has had a response lately. The `close` succeeds after 5.5 s.
