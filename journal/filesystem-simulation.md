# Checking mounts against a sequential file system

The simulation of 0.1.0 checked one file at a time through the client library. Its mount and directories lost
acknowledged writes with no fault injected, and no test had several of them race. `testing/filesystem-simulation` runs
three production mounts and two library clients on two roots, with about 800 calls a seed.

## Design

| Question | Options | Choice |
|---|---|---|
| What is one operation? | A call with a path; a call of the `openat` family | The second. A path walk is not atomic in POSIX, so a model of whole paths rejects correct file systems |
| How are buffered writes modelled? | A buffer for each mount; one operation from `open` to `fsync` or `close` | The second. The first would repeat the product's design in the model. Updates of one file on one mount therefore take turns, and local reads during them run unchecked |
| How are objects identified? | Inode numbers; a label | The creating operation's number, stored as the group. A killed creator never learns an inode number. On real mounts the search infers identity |
| How are unknown outcomes searched? | Depth-first; best-first | Best-first, and only where one overlaps a pending call. Depth-first search tries all their subsets at each dead end. Only this one was built |
| What stops a product that refuses everything? | A success rate; a cause for each error | Without faults, every error but `EBUSY` needs a cause in the model, and `EBUSY` is limited to 10%. From 30 s after the faults, calls run in sequence and `EBUSY` fails too |

The audit compares the servers' inventories with the entries and trash, after 2 hours and again after 7 days of the
clients' clock. Creations and expired trash are freed only by the mounts' own collectors.

## Faults of 0.1.0

These runs used the commit "Make the mount's volume usable without a kernel", whose logic is that of 0.1.0. A seed
reports only its first violation. Of 240 seeds, 154 failed:

| First violation | Seeds |
|---|---|
| A lookup returns a directory that has been moved or replaced | 38 |
| An accepted write is dropped at `fsync` or `close`: under a lock, appended, other | 17, 14, 8 |
| `ENOTEMPTY` without a cause, as for the removal of a link | 26 |
| `ESTALE` for a rename without a conflict | 16 |
| A save and a racing change both succeed | 10 |
| A live file has no owner | 9 |
| `EIO` without a fault, because an undo failed | 8 |
| Another impossible lookup, rename or read, such as the empty file of an unfinished rewrite | 8 |

The frequent ones hide the rest. With the kernel's name cache off and every error accepted, 219 of 960 seeds still
failed: 81 with a file without an owner, 70 with an impossible lookup or listing, 49 with a save and a racing change that
both succeed, 14 with another impossible change of names, and 5 with impossible contents or attributes. That release has
no injectable clock, so these runs skip no time. The counts are by symptom, and only samples were traced to a cause.

The simulation cannot see:
- anything that needs the page cache or cached sizes: mappings, `sendfile`, a stale size at `open`;
- reads and writes of several requests, and `syncfs`;
- shared and non-blocking locks, on which SQLite, QEMU and HDF5 rely;
- `..` below a link, and a program's `rm -r` through a link.

## Faults of the new code

The first 2,000 seeds on leases and transactions had 35 failures. None of those traced lost data.

| Cause | Seeds |
|---|---|
| `ESTALE` against the mount's own commit between a lookup and its `open`; 2 traced, the others have the same symptoms | 21 |
| `ESTALE` for a rename, from the base version of a process whose save had already succeeded | 4 |
| A purge reported that nothing was written, but its entry could no longer be restored | 3 |
| A client's plain write revived its abandoned lease, which then blocked it | 2 |
| `ENOENT` through a link into a directory that is being restored | 1 |
| The harness or the model was wrong | 4 |

Wrong guesses in the harness and the model:
- A rename needs its two inodes in memory, as in Linux. Without them the mount did not follow its own replacement.
- `ENOENT` is right for a lookup or listing inside a removed directory, and `ESTALE` for a restore that loses to a purge
  or a new write to a file that the same mount has replaced.
- A purge with an unknown outcome does not commute with a listing of the trash. That caused 15 false alarms in 960 seeds.
- The programs on real mounts are threads of one process, so they share base versions. A save there excludes local reads,
  and `ESTALE` for a rename or an overwrite needs no cause. The error looked like a wrong read: two threads saved
  one file, the second one's read renewed the first one's base, and both renames succeeded. The model allowed that only in the
  opposite order, so the checker blamed the next read. All four recorded histories with that symptom have this shape.

On real mounts, only saves rename over a target. Linux looks up a rename's two names in turn, and should return 0 by
itself if another client makes the same rename in between. That case was not reproduced.

## Planted bugs

Each bug ran alone, on seeds of the mixes that reach its code, until a seed failed that passes without it.

| Bug | Seeds run |
|---|---|
| `rmdir` does not check for entries inside its transaction | 2 |
| A replaced file is not fenced | 4 |
| A file's intent ignores the expected version | 3 |
| A rename does not check its source again | 1 |
| No subtree search for a move through a link | 15 |
| The loser of a decision assumes that it won | 15 |
| Readers treat committed intents as aborted | 22 |
| A restore ignores a purge's claim | 79 |
| A creator ignores a reclaimer's claim | 10 |
| Reclamation is not scheduled | 21 |
| Purging a link frees its file | 4 |
| A lookup keeps a speculative result from an old version | 5 |
| The kernel caches directory names for 1 s | 1 |
| Positional commits do not use a content-exclusive handle | 19 |
| An applied write with an unknown outcome is sent again | 8 |
| `O_TRUNC` commits in the background | 22 |
| A save ignores its base | 1 |
| Servers grant conflicting leases | 1 |
| Dropped batches do not fail their descriptors | Not caught in 200. A lost lease also fails them, which probably hides it |
| The cycle check reads past undecided moves | Not caught before the run's time limit |
