# Two invariants for the kernel's pages

## Problem

Three releases each added a special case to the page cache, and each left a variant. An inode has one size and one page cache, which Linux uses without a request. Another client's change altered them in two uncontrolled ways:

- Any thread's reply could resize the inode, and the mount never learned when that thread truncated the pages.
- The mount guessed from thread and process IDs who used the pages, and a wrong guess gave wrong bytes.

## Decision

1. **Only a probe changes the size for another client's change.** The mount sees a probe end. No page is returned while one with a smaller size is unfinished.
2. **Pages that another process has read are revoked, not replaced.** The inode then gets no page and no smaller size until that descriptor is released.

A wrong guess now costs an error. Bugs [127](bugs/127-late-resize-zeroes-pages.md), [134](bugs/134-local-call-mixes-copy.md), [211](bugs/211-seek-after-lookup-has-old-size.md) and [213](bugs/213-lock-revokes-its-own-pages.md) have the details.

## Options

The figures are those of the model tester that proposed the invariants.

| Option | Result |
|---|---|
| Probes, and a refusal at a collision | 6 refusals in 10,046 copies under continuous saves, and no wrong byte. Chosen |
| A new inode after each resize | No refusal in 19,481 copies. An inotify watch missed local writes, and `tail`'s link in `/proc` read `log (deleted)` |
| One inode for each version | Two processes that opened before a save still share one, and a lock by either needs new pages there |
| Revoking for every readable descriptor | No mixed copy, but an idle descriptor crashed a correct program's mapping |

## What Linux hides

| Case | Why the mount cannot decide it |
|---|---|
| An untouched mapping has the old length | `fuse_file_mmap` sends no request. The first page read looks like that of a copy whose `fstat` preceded the save. ext4 behaves the same |
| An asynchronous read past the old size returns 0 | `fuse_direct_IO` sends no request. Only a notification before the writer's acknowledgement would help, and a stopped mount sends none |
| An unrelated mapping stays old after a lock | Cached pages are used with no request or expiry. Revoking them would crash programs that never lock |
