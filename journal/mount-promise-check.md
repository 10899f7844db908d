# Promise check of the mount and directories

This check was written apart from the product, with its own harness and checker, which are not in the repository.

## Promises

| Source | Promise |
|---|---|
| Guarantees | An acknowledged write survives two lost racks, and later reads see it. A read has one version. Of racing writers one wins and the others are told. Without a quorum, calls fail |
| Mount | Locks exclude across mounts. Appends land once and whole. Attributes and data do not conflict. A rewrite or one `write` is atomic. Mapped pages survive an outage, and stale ones change nothing |
| Saves | A stale save fails, whatever other processes have read. A save without a read succeeds. Paths and sizes are fresh |
| Leases | A refusal names the holder. A dead holder's lease ends, a paused holder overwrites nothing, and a lock outlasts an outage |
| Directories | A rename has one winner and leaves one name. `rmdir` loses no file. A purge frees no listed file. Links have their own parents. A removed tree can be restored |

## Method

Each grid had 12 server processes in 12 racks and a manager. Mounts used default options. A write counted as acknowledged
once `write` had returned, even if `close` failed, unless it was unsynced and its own mount was then killed or paused.

**Histories.** 19 concurrent workloads ran on five mounts, the HTTP gateway and the command line. Most add a unique line to a
file: by shell append, `sed -i`, rename, `O_TRUNC`, a mapping, a locked or unlocked write, or `If-Match`. SQLite in both journal
modes and `git push` add rows and commits. Each acknowledged value must be in the final list once, no refused one may be, and
each read must be a prefix that respects real time. Others race renames, `rmdir`, exclusive creations and purges.

The faults were: killing or pausing two racks, emptying a disk, pausing six racks, killing all servers, killing a mount,
pausing a mount for up to 16 s, and killing or pausing `truckee mv`.

**Directed cases.** 55 cases each use two fresh mounts, with QEMU, h5py, SQLite, `flock`, `cp`, `rsync`, `tar`, `tail -f`,
Python's `zipfile` and plain system calls.

| Build | Without faults: operations, violations | With faults | Failed cases |
|---|---|---|---|
| 0.1.0 | 4,777, 1,626 | 10,056, 3,430 | 29 of 54 |
| 40cb3f3 | 1,911, 1 | 13,421, 41 | 8 of 54 |
| 39fd8ae | 2,799, 0 | 8,242, 0 | 0 of 55 |

Operations include refused and failed ones. Some cases fail on 0.1.0 because it lacks the feature.

## Findings

All of these are fixed, and were checked again at 39fd8ae.

| Trigger | Result |
|---|---|
| `truckee delete` of a leased file | It was refused, but the name was gone and could not be restored |
| `zipfile` appends on two mounts | 34 of 48 members lost: a buffered read moved the descriptor's base |
| A write at an old end of file, after waiting for a lease | It overwrote a synced record, if another local process had read the file |
| A buffered append and a save by rename | The line was lost, and only `close` failed |
| `writev` and `readv` of over 256 pages | Torn appends, half a call after a kill, mixed versions |
| Python's `read()` and `copyfile` during a change of size; a local append during a sequential read | Mixed versions, or another version's size |
| A stale save by `truncate`, in place, or into a replaced directory | Both saves won. A paused holder of a separate lock file overwrote its successor this way |
| `fchmod` after a lost lock | It changed the winner's mode |
| Frequent `chmod` during a save by rename | `EBUSY` with one writer |

The first 9,457 recorded operations showed none of them. Directed cases found seven rows, by calling what a heuristic did not
expect. Later histories found the third and the last, once a client that only changes attributes was added.

The checker had one false alarm. SQLite reports a read's `EIO` as a malformed database, so that message is now accepted
while no quorum exists. The final integrity check has no such exception.

## Limits that remain

- A store into an unlocked mapping without `msync` reaches only the recovery directory if another client writes first.
- An editor that created a file has never read it, so its second save replaces another client's edit.
- `syncfs` from a program other than `sync` commits nothing on the kernel that was used, which withholds the call.
- `flock` on a directory excludes only within one mount.

## Not covered

Lying servers, network partitions, power loss (the grids were on tmpfs), full disks, `--pin`, mixed releases, directories
written by 0.1.0, and the reclamation of killed uploads. Everything ran as root, so the mount could always read its callers'
`/proc` entries, on which the handling of `readv` and `writev` depends. SQLite completed only tens of commits in a run, and
git under ten pushes.
