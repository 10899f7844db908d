# A refused rewrite of an empty file committed its first writes

**Found by:** the file system simulation without faults, in 2 of 400 seeds (7158 and 7293 at 50fbfa88).

**Symptom:** A program opens an empty file with `O_TRUNC`. Another machine writes block 1, and leaves block 0 as zeros. The program's write of block 0
succeeds, and that of block 1 fails with `ESTALE`. Block 0 is committed beside the other machine's block 1. The checker is right: by
`docs/mount-rules.md`, the failure of a write sends the whole rewrite to the recovery directory.

**Cause:** `O_TRUNC` of an empty file takes no lease, and only sets `has_deferred_rewrite`. `buffer_change` starts that rewrite only if the size is
still 0. After another client's growth, the first write passes its comparison because its target has only zeros, and is buffered as an edit.
`Event::ChangeRefused` then finds no rewrite to drop.

**Fix:** While the rewrite is deferred, a change is compared as if it replaced the whole file. So any unseen growth, even by zeros, refuses the
first change, and nothing is written. After a read or a lock has shown the growth, the writes are edits, as on a local file system.

**Cost:** Machines that each open one empty file with `O_TRUNC` and then write separate records get `ESTALE`, except for the first. Only one of them
should truncate: on any file system, a later `O_TRUNC` would discard the first one's record.

**Rejected:**

- Holding the writes in one batch that keeps the other machine's bytes. It refuses no more than before, but a successful save would mix two contents.
- Truncating at the first write. That undoes another client's acknowledged write, which may have begun after the `open` returned.
- Recording the whole file as a used range at the `open`. That misses a growth by zeros, and refuses a descriptor that has since read the new contents.

**Test:** `unseen_growth::rewrite_of_an_empty_file_commits_nothing_after_unseen_growth` in `crates/mount/tests/simulated`.

## The same for a file that the `open` creates

**Found by** a tester on real mounts, 3 of 3. The fix above keyed on the deferred rewrite, which a creation does not set: a new file's writes are
committed each second, so that other machines can follow a log. The creator keeps a lease only briefly, so another machine can write before its first change.

**Fix:** The descriptor records that its `open` guaranteed an empty file (`EmptyOpen`). That is `O_TRUNC` of an empty file, or a creation with `O_TRUNC` or
with `O_EXCL`, as `cp` uses. The first change then takes the lease until the `close`, so only that one needs the comparison. A plain `O_CREAT` guarantees nothing,
and its writes stay edits.

**Cost:** A creator that lets other machines write their records before its own first write needs an `fsync`, a `close` or a lock first.

**Tests:** `save_of_a_new_file_commits_nothing_after_unseen_growth`, which failed before, and `creator_of_a_shared_file_can_write_its_own_record`.
