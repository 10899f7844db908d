# A refused rewrite of an empty file commits its first writes

**Status:** Open.

**Found by:** the file system simulation without faults, in 2 of 400 seeds (7158 and 7293 at 50fbfa88).

**Symptom:** A program opens an empty file with `O_TRUNC`. Another machine writes block 1, and leaves block 0 as zeros. The program's write of block 0
succeeds, and that of block 1 fails with `ESTALE`. Block 0 is committed beside the other machine's block 1. The checker is right: by
`docs/mount-rules.md`, the failure of a write sends the whole rewrite to the recovery directory.

**Cause:** `O_TRUNC` of an empty file takes no lease, and only sets `has_deferred_rewrite`. `buffer_change` starts that rewrite only if the size is
still 0. After another client's growth, the first write passes its comparison because its target has only zeros, and is buffered as an edit.
`Event::ChangeRefused` then finds no rewrite to drop.

**Options, none of them tried:**

- Refuse the first change of a deferred rewrite if any growth is unknown to its descriptor. Nothing is then written. This looks safest.
- Truncate at the first write. That undoes another client's acknowledged write, which may have begun after the `open` returned.
- Record the whole file as a used range at the `open`. That misses a growth by zeros, and refuses a descriptor that has since read the new contents.
