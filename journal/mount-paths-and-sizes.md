# Fresh paths and sizes on a mount

Three faults had one cause: the kernel answered from state that the mount had not checked. The kernel's behaviour below
is from `fs/fuse`, `fs/namei.c` and `fs/dcache.c` of Linux 6.12. Only the chosen designs were built.

## Directory names

Directory names were cached for 1 s. After another client replaced a directory, 10 of 10 reads were stale and 10 of 10
synced writes went into the old one.

| Option | Round trips for `stat` at depth d | Verdict |
|---|---|---|
| Cache for 1 s | 1 | Loses writes |
| Validate the ancestors with the last component, and answer `ESTALE` | 1, with about as many messages as the next row | Incomplete |
| Cache no name | d | Chosen |

The second was the plan. It needs a request at the end of every call, and `chdir` and `open(O_PATH)` send none. `cp FILE
DIRECTORY` opens the directory with `O_PATH` and creates relative to it. The mount would find the mismatch at the
creation, but the kernel's retry after `ESTALE` starts from the descriptor, which is the old directory. That request is
identical to one from a process whose working directory was merely renamed, and which must succeed. Answering the later
components of a walk from a round that the first one started fails for a similar reason: no request says where a call ends.

Without the cache, a renamed working directory needs no special case, since the kernel walks only what the call names.
The price is latency on deep absolute paths. Reads and writes of open files are unaffected.

## The size of an inode

With eight processes opening a file that had just grown, 78 of 1,200 `SEEK_END` calls and 101 of 1,200 `sendfile` copies
had the old size. Both counts are now 0.

The cause was a precaution. Every open, and every overlap of two lookups, invalidated the inode's attributes. That raises
`attr_version`, and `fuse_change_attributes_i` drops each reply whose request is older. `stat` copies the reply and was
always right, which is why the tests passed. `SEEK_END` and `sendfile` use `i_size`, and concurrent openers could
discard every reply that would have updated it.

Without invalidations, a reply is dropped only because another was applied. Then two consecutive requests suffice: whatever
displaces the second was sent after the first began. An open with uncached attributes makes exactly two, `LOOKUP` and
`GETATTR`. To keep one round trip, the mount answers the second from the first, which weakens the argument, because that
answer can be older than its request. So the first read into the page cache [corrects the size](mount-read-versions.md).
A `FUSE_NOTIFY_STORE` with no bytes at each open was tried first, and does not raise `i_size`.
It had seemed to work only because the invalidations went at the same time. An inode of size 0 gets no page read, so a
lookup that contradicts a reused answer still invalidates. Reuse then stops for a second, in which the argument holds.

That reuse is gone. `O_PATH` sends only the lookup, so `fstat` reused it after another mount's write: 4 of 300 sizes were stale, and now none.
With cache leases, seven measured operations take the same round trips without it. Only a file or directory that another client keeps changing costs one more.

A single `SEEK_END` on an old descriptor can still lose its reply to another thread's older one. Raising `i_size` there too
would expose the zero-filled end of a cached page, which at an open the kernel drops anyway.

## Linked directories

The kernel gives a directory inode one dentry, and `d_splice_alias` moves it to whichever path was looked up last, with
every working directory below it. One inode for each path fixes `..`. Files keep one inode, so their mappings stay coherent.

| Option for `rm -r` of a link | Why not |
|---|---|
| Refuse removals through a link | Breaks lock files, journals and temporary files in a shared directory |
| Refuse removals by a process that has the listing open | Also refuses `find -delete`, and misses a program that lists first |
| A symbolic link to the owning path | That path may be outside the mount, and `..` leads into the other project |
| A symbolic link to an unlisted sibling | Chosen. Recursive copies now need their option that follows links |
