# A mount's saves retain their parents

## The problem

Linux does not tell a FUSE daemon which `close` ends a save, or whether a save is stale. The mount guessed which saves were risky, from sizes, timers, exit statuses and
`/proc/*/fdinfo`, and copied the whole file to the trash before those. A wrong guess [lost a version](bugs/85-saves-destroy-versions.md), and a right one
[moved 4.8 times the file](bugs/87-small-save-copies-file.md). Each fix of one had added cases of the other.

## The rule

A commit retains its parent if it shrinks the file, is a descriptor's first overwrite, or is the first overwrite after another client's change. The decision is in
`crates/mount/src/write/retention.rs`. It uses no process ID, so Samba, NFS and containers get it too. The proposal that replaces a version retains it, so no fault falls between the two.

Bytes on the loopback interface, including the servers' own traffic, on 12 local servers with 3-of-10 coding:

| Save | Trash copies (6236483) | Retention |
|---|---|---|
| OpenUSD, 8.7 kB into a 128 MiB layer, after a reload; 3 runs | 616 to 617 MiB | 137 to 208 KiB |
| Its next save; 3 runs | 115 to 126 KiB | 123 to 149 KiB |
| `echo x > f` over 32 MiB; 2 runs | 154 MiB | 0.1 MiB |
| `cat new > f`, 32 MiB; 2 runs | 273 MiB | 118 to 119 MiB |
| `cp new f`, 32 MiB; 2 runs | 118 MiB | 118 to 119 MiB |
| Round trips of a redirection's first `close`, in simulation | Up to 8, or 14 at first | 1 |

**Costs.** Every save now keeps space until its version expires or is evicted, also a complete one, a locked update and the truncation of a database's journal. A killed writer costs one more version.
`truncate -s 0` frees space at once only on nearly full servers. I had assumed that `ENOSPC` implies that only the reserve is free, but a refused upload is discarded and leaves room,
so the truncation retained. A server now also counts for an hour after it has lacked room, while under a tenth of it is free. On a full grid `command > file` used to fail before the truncation. Now it empties the file and retains the old version,
and its writes fail. Buffering them let `echo` exit with 0, since a shell ignores the `ENOSPC` of its last `close`.

## Options

| Option | Result |
|---|---|
| Retain at every acknowledgement | Not built. A database would evict every useful version within a second, and send the list with each transaction |
| Count any write below the buffered size as the first overwrite | Not built. A program that appends a record and patches it before the commit would use up its first overwrite with nothing retained. Only bytes of the batch's parent count |
| Treat `truncate` by path as `ftruncate` | Not built. An NFS server can pass on `O_TRUNC` that way, so a save would lose its old version exactly when its data does not fit |
| Always retain at `truncate` by path | `file_can_be_emptied_while_full_disks_refuse_its_lease` failed with `ENOSPC`. It now retains unless full servers refuse that commit |
| Thin only by size and age | Killed saves that are larger than the complete version look like newer saves. The mount records each kill that it sees in the retained list |

The first thinning rule evicted the second newest version at each save: five saves over two versions of a colleague left 4 and 1, where trash copies had left 4, 3 and 2. They now leave 4 and 3.

The simulation of saves first reported a version with unknown contents. That was the checker's error: the next writer had finished a killed mount's proposal. The checker now commits an empty version after each fault.

## `.versions`

- **It has its own inodes and descriptors.** A pinned ordinary inode would join the file's session. A lock on an old HDF5 file would then wait for the current writer, and a read would set a base.
- **It includes the trash's files of that name.** Blender and most editors save by rename, so their files never have a retained version. The name holds the trash ID, which makes a lookup one read.
  Such a file keeps its own mode. Otherwise anyone could read a removed private file by creating its name.
- **The name cannot be created through a mount.** A FUSE lookup does not say that a creation follows, so the kernel finds a directory first. Showing it only where a file has versions would cost a request
  for each file. A stored entry wins, and `--hide-versions` frees the name.

## The layout

Twenty of 42 top-level modules formed one import cycle. Most edges came from a few types beside their first user, such as `Contents`, `Scan` and `PassPins`. `volume` holds only tables, below the two modules that add
request methods to it. `tests/layout.rs` checks the order. Inside `session`, files still extend one `State` and import each other: leases, pages and the queue change in one event, and splitting them was not tried.
