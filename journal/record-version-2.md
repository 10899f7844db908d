# Record version 2

## Problem

Retained versions, snapshots, audit and extended attributes each need a signed field. Released roots cannot be signed again,
because servers have no keys, and each root's digest is its child's parent. An unfinished proposal must still give the same
root after an upgrade. Three flags also hid in random identifiers, and four more in message variants, a byte count and a record's length.

## How a record knows its version

| Option | Result |
|---|---|
| Two types and `From`, as for the control record | The conversion loses the bytes that the signature covers |
| One type with a `record_version` field | The first design. It allows a version 1 record with a stamp or a list that its signature does not cover, and every constructor must choose |
| Encode in the lowest version that represents the value | Chosen. One value has one encoding, and no invalid state exists. A decoder rejects version 2 of a value that fits version 1 |

A body's digest depends on the body alone. So a takeover can wrap an old body in a version 2 proposal, to mark it `is_repeated`,
and still gets the old root. A ballot without a priority and a roster at level 0 without hosts keep their released bytes.

A new write identifier has 128 random bits. One in 2^39 has an old prefix, which is harmless: the kind is a field, and the record
falls back to version 1 only if the prefix implies the same values.

## Where the retained list is

The figures are computed, for 16 entries of about 120 bytes.

| Option | Cost |
|---|---|
| In every root | 1.9 KB in each freshness reply, and 31 MB in a share's history of 16,384 roots |
| A difference in the proposal | Least bytes, but a takeover or a hash vote needs the parent's list to build the root |
| The digest in the root, and the whole list in a proposal that changes it | Chosen. 19 KB for a retaining edit on ten shares. Catch-up must fetch the list |

Each reason has its own limit (16 automatic, 32 named, 128 for snapshots). One shared limit would let names take a snapshot's entry.
An entry repeats its root's size and writer, so a listing needs no root. Names are sealed, since they are users' text.

## Costs

A root grows by 48 bytes, and by 36 more plus the length of its writer's name. Consecutive edits on one connection send none of
that, because the wire's delta omits it. The largest root grows from 397 to 609 bytes.

## What went wrong

- A test of full disks assumed that no checkpoint frees space after its hundredth append. Larger records moved a checkpoint
  there. It now checks the free space at each admitted append.
- The priority made `SignedBallot` 16 bytes larger, by alignment, and `Refusal` reached clippy's limit for errors. The limit
  was raised by one byte, instead of allocating for each refusal.
