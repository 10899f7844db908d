# Patched groups: a design that is not built

Nothing here has been compiled or run. The figures for today's store are from [retained-trees.md](retained-trees.md), and all others are computed.

## Problem

Under a retained version, the first edit of a group copies its 24 KiB. Scattered 4 KiB edits write six times as much, and keep 17 times their records.
The target is 1.5 times for both.

| Design | Log and record bytes of a 4 KiB edit | Reads of the edit | Records kept | Cost |
|---|---|---|---|---|
| No version | 4,096 | 0 | 0 | |
| Copy the group, as today | 27,136 | 1 | 16 | |
| Undo tree | 7,168: the old slot is logged and stored too | 1 | 1 | A new crash order, and a second way to read a version |
| Patch | 4,096 | 0 | 1 | A cold read of a patched group takes two requests. A later merge reads and writes the slot again |

All but the first also copy the tiles of each version. With 16 versions of 125 scattered edits in 1 GiB, that is about 2.4 KiB for each edit, so
no design reaches 1.5 times once tiles count. Patches look best, because they keep the rule that only dead content is overwritten. The studio mix must decide.

## Writing a patch

- A tile's child has a base location and an optional patch location. A patch is a sparse group with its own reference count. `Slot::Stored` already
  lets one group take slots from several extents.
- `place_nodes` writes a patch if the share has retained trees, and a source of the group stays allocated, has the same holes and supplies at least half
  of the slots. Patches are cumulative, so there is no chain. Group 0 gets none, because it can become a tree's top, which has one location.
- That test precedes `claim_dead_group`. It needs a set of all dead groups, since claiming and `free_dead_groups` empty today's.
- A tile lists its patches in an optional trailer, in 8 bytes each. A full tile still fits six sectors.
- A copied tile defers the references of its bases only, and reserves pages for 128 counts instead of 64.
- The leaf cache is keyed by the base. `GroupMap` and the search for leaks cover both extents.

## Merging it

A dropped version leaves dead slots in the base, so "all space returns" needs a merge.

- The top bit of a tile's sector count says that a group under it has a patch. The walk that measures retained space follows it, and finds each patch whose base no other group uses.
- It marks that group dirty in all durable trees together, preserving what they share. The next checkpoint finds the base dead and overwrites it in place.
  Every slot keeps its source, so replay needs no record of the merge.
- It waits while the share has pins or stagings, the garbage list is not empty, or a damaged tile covers the group. Each may keep the base allocated.
- A running checkpoint can write a patch after the last version is dropped. So `is_estimated` stays set, also in a header without a retained list,
  until a pass finds no mergeable patch and no group that a checkpoint may still patch.

The exact space assertions of `tests/store/retained.rs` change, and the model test must show that it reached patches and merges.

## Also open

A deletion's record is neither packed nor expired, and an edit's device writes are unchanged: [store-floors.md](store-floors.md) has both floors.
`measure_shares` has run with at most 200,000 shares. Eight million take about 32 GB.
