# The gaps between the interfaces

The problem: the same operation cost several times more through the mount, `cp` or a path than through an open file of
the library. `scripts/benchmark-interfaces`, [as of a043775](interface-load.md), found the gaps, and the mount's metrics attributed them.

All figures are from release builds on 12 local servers, on a 32-core virtual machine whose load average from other work
was 75 to 150 unless stated. The counts are exact. A time is the median of three or five alternating runs, which differed by up to 3x,
so a time ratio below 1.3 shows nothing. "Without" is the final build with only that change disabled.

## Small files through the mount

Each figure is for one of 200 files of 3 kB, on a new mount. A round is a locate, a status or a read.

| | `ls -l`: rounds, kB, ms | `cat`: rounds, kB, ms |
|---|---|---|
| Before | 6, 27, 5.3 | 8, 82, 7.9 |
| After | 5, 6.5, 2.4 | 6, 23, 6.8 |
| Without validating a cached directory by its version alone | 5, 22, 2.1 | 6, 31, 6.0 |
| Without asking for the name and the file in parallel | 5, 6.5, 3.2 | 6, 23, 6.0 |
| Without answering `stat` from its own lookup | 6, 6.6, 3.2 | 7, 23, 7.7 |
| Without opening at the lookup's version | no effect | 7, 23, 7.5 |
| Without cutting a read at the known size | no effect | 6, 73, 6.5 |
| Without locating listed files ahead | 5, 6.4, 2.8 | 6, 23, 6.5 |

Of the five rounds of `ls -l`, two are in sequence, where all six were: the locate is in the background, and each of its
two lookups asks for the name and the file together. The same parallel lookup serves HTTP, where a read through a cached
path of d names went from d + 1 round trips to 1. `unlink` lost its second lookup, one round of four.

The early read counts only if the directory's version is unchanged. Comparing the entry alone is not enough: the file may
have left the name, been half written and come back.

A lookup's attributes live for 10 ms, which would make `fstat` stale, so `open` invalidates them. The kernel also drops the
later of two overlapping lookup replies, so a lookup from a second thread invalidates them too.

## Sequential reads through the mount

| 200 MiB, for each MiB | 1 MiB calls: ms, kB | 128 KiB calls: ms, kB |
|---|---|---|
| Before | 7.3, 1,330 | 18.1, 1,389 |
| Prefetch with no freshness round of its own | 5.0, 1,277 | 15.2, 1,353 |
| The same, on the bulk connections | 5.1, 1,188 | 11.1, 1,184 |
| `get` | 2.6 | |

The gap is not closed. Every `read` must start a freshness round after it arrives, and those rounds were 70% of the time
with 1 MiB calls. `get` and `--pin` have none. At a load average near 20 these two changes made no difference to `cp`
of that file: 360 MiB/s before and 355 after, against about 700 for `get`.

## `truckee cp -r`

| 300 files of 3 kB in 30 directories | To the grid | From the grid |
|---|---|---|
| Before | | 970 ms |
| Small files read without a pin | 3,674 ms (not affected) | 736 ms |
| Also with concurrent subdirectories | 1,673 ms | 481 ms |

## Creation

A small file through the mount took ten round trips in sequence, seven of them with a sync on ten servers. Creating the
shares was 23% of the time, so a series of creations now allocates one file ahead. In simulation the library's creation
goes from five round trips to four. On one shared disk it gained nothing measurable (48 against 42 ms), since the syncs
remain.

Most of the cost is on the servers, and comes later. After `cp -r` of 1,000 files of 1 KiB:

| For each file, all servers together | When the copy returns | After the checkpoints |
|---|---|---|
| CPU | 2.7 ms | 28 ms, with one server under `strace` |
| Bytes written | 57 kB | 448 kB |
| Disk space | | 374 kB in 30 files |
| Syncs | | 53 more |

## All changes together

`scripts/benchmark-interfaces BINARY tree cli mount`, at a load average near 20. The later build also has unrelated changes to
the client and the server.

| 300 files in 30 directories, ms | CLI before | CLI after | Mount before | Mount after |
|---|---|---|---|---|
| `cp -r` to the grid | 690 | 250 | 4,130 | 3,216 |
| `cp -r` from the grid | 166 | 133 | 2,403 | 1,202 |
| `rm -r` | 52 | 55 | 1,807 | 1,324 |

## Wrong guesses and rejected designs

- **Caching a directory's attributes in the mount** was meant to save a round for each creation. The kernel keeps the mode
  and owner across a change, so it saved none, and 0.14 for a removal. It was built and removed.
- **More threads** cannot speed up creation in one directory: the kernel holds its lock across the request.
- **Creating a file at its first `close`** would save two syncs and allow batching, but a creation would no longer be
  durable when it returns. Not built.
- **A spare file that already has a version** would save two more round trips, but needs a further version for its times,
  and leaks after a crash. Not built.
- **`READDIRPLUS` with cached names** would make `ls -l` concurrent, but an `open` could then find a file that another
  client has replaced. Not built.
- **The mount's memory** is its write buffers: 20 MiB idle, 31 after 2,000 lookups, 73 after a long read and 231 after a
  200 MiB write, which the allocator had not returned 3 s later. It is unchanged.
