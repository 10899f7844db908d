# Barriers

## The problem

Three mechanisms let a read continue in a replaced version: a run, a pass and an inode's pages. Each had its own list of calls that end it, and the gaps
[lost 70 of 160 locked updates](bugs/75-read-under-a-lock-is-stale.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| At a lock, also end the runs of its opener's other descriptors | It misses inherited and passed descriptors. A read in flight stores its pass again afterwards, and each lock visits every open file |
| Any lock on the mount ends everything | Beside one SQLite process, no `cp` would get one version |
| List the locker's descriptors in `/proc` | It needs the right to trace, and fails for callers in another PID namespace |
| A barrier records an epoch, which a reader checks only before it answers from a replaced version | Chosen. An ordinary read loads one counter |

A process *may have* a descriptor if it descends from the opener, or if it is the reader or an ancestor of the reader below the opener. Only the second kind and the opener are known to.
I first gave the latest version after any descendant's lock, and a tester's child without the descriptor mixed its parent's copy.

## Where two rules meet

A barrier forbids the old version, and the rest of a split call or of a copy forbids the new one. So some reads must fail:

| The barrier comes from | A request that may continue a call | A pass that has returned data |
|---|---|---|
| The reading thread, whose call has therefore ended | The latest version | The latest version |
| Another thread that is known to have the descriptor, or a writer | `EINTR` once, which Linux turns into a short count within a call | The latest version |
| Another descendant, or an unrelated process that locks the file | `EINTR` once, or the pass's error | `ESTALE` once |

Both need another client's change of what was read. Threads outside the PID namespace cannot be told apart, so they get the second row.
A lock through the same descriptor used to give them the latest version, which could mix another thread's call.

An `fstat` names no descriptor. My first version let any `fstat` of the process end its listings of extents. The promise check's readers are threads, and its first run had
over 20 sparse copies with another version's holes. Now only the opening thread's `fstat` does, or one of an inode with a single descriptor. One of another inode does not count, and the rest give `ESTALE`.

## Pages

The kernel answers from cached pages, so an epoch cannot stop it. An owner's first lock on a file therefore asks for the latest version of each other file that
its process may have open for reading, and drops stale pages and sizes. That is free under a cache lease, and otherwise one concurrent round trip. Its CPU time was not measured.

The pages of an unrelated process stay. Dropping them would mix its `sendfile` copy, and refusing them would kill it with `SIGBUS`.
For the same reason another process's write leaves them, if they are in an older inode.
I first missed that it may share an inode with the locker: a tester's idle descriptor and lock file mixed a bystander's copy. I then made a descriptor that has read no page leave them,
which gave [stale reads under a lock](bugs/new-locked-read-uses-another-processs-pages.md). Now the lock always wins, and the copy mixes as on a local disk.
