# Containing damage in the store

Directed tests on real servers showed that one bad bit or sector could cost far more than the data in it. Each fix below is meant for
the whole kind: a flipped bit, a zeroed page and a page that returns `EIO`.

## A damaged batch header lost every share

Replay could not tell whose entries were in the gap.

| Option | Why not, or its cost |
|---|---|
| Try all 456 single-bit corrections of the header | No format change, but useless for a lost sector |
| Checkpoint at a clean stop | Done too, but it does nothing after a crash |
| A trailer that repeats the header | A 4 KiB edit's batch is 2.5 KiB, so both often share a page |
| Lose every share that the rest of the log mentions | Wrong: a share's only entry may be in the gap |
| Each batch lists the files of the batches in its predecessor's page | Chosen. It replaces the batch's list of its own files, so a 4 KiB edit of one file still takes 2,560 bytes |

The last batch and the end mark can share a page too, which would look like a torn tail. So the mark is written twice, a page apart. Both
copies carry the first one's offset, which lets replay ignore a stale second copy.

Reading unreadable sectors as zeros has two traps. A device that fails every read would look like an empty log, so the count is
limited. And an unreadable sector exactly where the log ends may hide acknowledged batches. Without an end mark, the files in them are unknown.

## Wider damage still lost every share

| Option | Why not, or its cost |
|---|---|
| List every file since the checkpoint in each batch | Grows with the number of active files, and the last batch has no successor |
| Write that list elsewhere when a file first changes | A second write in the first edit after each checkpoint |
| End the log before the damage, and report a rollback | Chosen. A prefix of the log is an old disk, which the protocol already handles |

The flag is in the superblock before the discarded batches are zeroed, and stays until `boot-history` has the rollback. An interrupted checkpoint may have
overwritten slots whose entries are now gone; those count as rot. On a real grid with 1 MiB of one log zeroed, all 32 shares verified 5 s after the start, and
the server had written 17 MiB for 96 MiB of records. Five such servers of ten, with the others restarted, need `admin trust-disks`.

## An unreadable record failed every checkpoint

The page cache reads a page before it overwrites a part. Moving the group would not help, because its neighbours and the free space in
that page fail in the same way. A write that gets `EIO` now zeroes a page of which no sector is readable, and is repeated. The first
version passed on the simulated disk and failed on ext4: sectors past the end of the file read as zeros, so the page never counted as
unreadable. The simulated disk now does that too.

## A damaged tile leaked its subtree

| Option | Why not, or its cost |
|---|---|
| Store every tile twice | Tiles are up to half of the bytes that scattered edits write |
| Parse the damaged tile, and check each child against its hash | Only for a flipped bit |
| Mark and sweep of the live state | Must follow every concurrent change for hours |
| Mark and sweep of one old checkpoint | Chosen |

A leak is permanent, and so is an excess reference, so a finding about an old checkpoint is still true later. The search only needs that
checkpoint's blocks not to be reused, and blocks are never changed in place. A bitmap of 9 TB would take 2 GB, so one pass adds up the
bytes in each region, and a second subtracts extents only from the regions that do not add up.

Freeing live data would be much worse than the leak, so the model test now runs searches beside its random operations and crashes, and
requires them to find nothing. That found one fault: the pages of the metadata's own free-extent tree are freed after the others, and were
reused during a search. Reading the code found another: a direct write was allocated and given its reference under two separate
locks, so a checkpoint between them would have recorded a leak that later came alive.

## Another program filled the file system

The headroom was only a number, so a checkpoint could not write the few blocks that free a deleted share. Half of it, and the space of
logged records, is now an allocated file. A checkpoint that gets `ENOSPC` truncates it and runs again. The accounting counts the file as
free, so a store holds as much as before.
