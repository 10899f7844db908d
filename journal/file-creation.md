# The cost of creating a file

## The problem

A 1,000-byte file took five round trips: shares, creation record, version 1, entry, and on a mount its contents. The first creation in each directory also wrote the root, which ended every
client's cache lease on it: 12.5 requests for each `stat` instead of 0.04. And a mount kept 13 kB for each file.

## Round trips

The creation record must precede version 1, or a crash leaks the file for good. Version 1 must precede the entry.

| Option | Round trips | Verdict |
|---|---|---|
| No record for a small file, or the record beside version 1 | 2 | A killed creator leaks a file |
| Servers expire a file until it is confirmed | 2 | A crash after the entry loses an acknowledged file |
| One record for a range of derived keys | 2 | The reclaimer must prove that no file of the range was moved elsewhere. A mistake deletes a live file |
| `Create` carries the first proposal | 3 alone; 10 requests fewer | Not built. It saves no round trip over the next row, and placement retries would have to undo a vote |
| Create the shares beside the record | 3 | Built |
| The entry's change also records the next file's key | 2 from the fourth of a series | Built |

A library client's series went from 50 requests and 83 kB a file to 40 requests and 65 kB (`bench farm files:1`). The target of 50 kB is missed. The file and the directory's page are
each a padded 4 KiB segment, which is 28 kB once coded; the rest is ten copies of a placement, two proposals and their replies.

Through a mount it went from 110 requests to 86. `open` must make the name durable and exclusive before any byte is known, so the contents take a third round trip and proposal, and the lease 20 requests.

**A wrong guess.** An unused spare was first freed after 2 s. That is just when readers get cache leases again, so its removal recalled them. It is now freed after 0.5 s.

## The schedule

A key derived from the root's would need no record in the root, but two clients could then sign different first placements. So the root links one schedule file, when it gets its first subdirectory
and is being written anyway. One file suffices, since [one writer commits for all](busy-directories.md). So that it is no second point of failure, the root takes any record that the file cannot.

Cost: one more file for each root, two round trips for a process to open it, and a timeout for each directory and hour while it alone is unavailable.

## A mount's memory

Nothing leaked. Linux keeps an inode until memory is short, and each kept its file's handle. heaptrack found no large part: the writer, its last proposal and root, the placement and the node have 0.5 to 1.5 kB each.

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` | Works on any kernel, but also detaches a name that is in use, so `getcwd` fails or `/proc/self/fd` says "(deleted)" |
| Nodes without handles | Still about 1 kB for each file |
| `FUSE_NOTIFY_PRUNE` above 16,384 inodes | Chosen. It skips inodes in use, but needs Linux 6.18 |

Cost: a lookup of an evicted file locates it again, in one more round trip.

A mount had 357, 413 and 454 MiB after 22,400, 69,300 and 128,500 creations, against 652 MiB after 50,000 before. The remaining growth fits the table of save bases, which is full at 131,072 files. A million were not run.
