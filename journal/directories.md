# Directories

## The problem

A change or a lookup among 100,000 entries must touch a few segments. Several clients change one
directory at once, any of them may die at any point, and the grid has no transaction over two files.
Servers cannot read directories, so they cannot collect garbage either.

Only the chosen design was built. The alternatives below were rejected by argument, not measured.

## Layout

A B+tree keyed by name, with one page in each segment. An extendible hash has the same cost for a
lookup, but no order: the tree gives sorted listings, a cursor that survives concurrent changes, and
expiry order for the trash. There is no entry count in the root, so most changes rewrite one page.

The tree does no I/O. An operation that lacks a page stops and is run again once it is loaded, so a
batch loads its missing pages together and a conflict simply reruns the batch. Filling a directory
with 100,000 entries, 512 at a time, took 784 versions. A cold lookup then received 22,837 bytes.

A walk needs several pages of one version. A pin costs a round trip and state on ten servers, so the
client got `VersionView`, which relies on the servers' short retention of replaced blocks.

## Where the trash lives

One trash for each root would make the holder of a subdirectory need the root's write capability, and
would make each removal a change to two files. A trash inside each directory has neither problem, but
expired entries are then hard to find. So the root keeps a schedule of directories that have trash,
which costs one more commit for each directory, process and retention period.

## Renames across directories

[Transactions](transactions.md) have since replaced the protocols of this section and the next.

| Protocol | Why not |
|---|---|
| Insert, then remove | A crash leaves two owners, and purging one destroys the other's file |
| Record the owner in the file | A rename would change the file's version, and conflict with its writers |
| Demote the source, insert, remove | Safe, but a crash leaves a file that nothing ever frees |
| The same, with the destination's capability in the source | Gives the source's writers access to the destination |

The chosen protocol is the last one with the capability sealed under the destination's root, plus an
accepted or aborted record in the destination, which lets any client settle a move. The tests kill the
mover after every second network write, and assert that they reach all four states.

## Save by rename

Checking the replaced file's version and then renaming leaves a window in which another client's edit
goes to the trash unnoticed. Committing an empty version before the rename only moves the window. So
the empty version comes after the rename, and a conflict undoes the rename. The race test does reach
that undo.

## What went wrong

- The test with corrupt pages found that a branch naming one child twice made a scan request the page
  twice. Missing pages are now a set.
- One attempt to time `cp -r` of 10,000 files of 1 KiB gave no usable figure. Twelve servers shared a
  disk with other work, at a load average over 200 on 32 cores. After 7,777 files and 49 s, five
  servers did not answer within the timeout, and the command reported an indeterminate write. The
  purge of those files stopped the same way. The cause of the stalls was not established.
