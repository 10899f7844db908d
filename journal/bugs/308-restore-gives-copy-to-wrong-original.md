# A restore gives one file's recoded copy to another path

**Found by:** a model tester of the fixes of trees, as a variant of [bug 279](279-restore-confuses-original-and-copy.md).

**Symptom:** A snapshot has `scene`, a recoded copy, and `draft`, its original from `trash restore --as`. Both are recoded again. A restore moves the copy of `scene` to `draft`, overwrites it, and exits with 0.
A link to `scene` outside the target then has the bytes of `draft`.

**Cause:** `Successors::find_entry` takes the most distant descendant, even if its chain passes through another file of the snapshot. `claim_copy` gives it to the first path that asks.

**Fix:** The pass over directories gives each copy to its nearest predecessor among the target's files in the snapshot. A path takes the last of its own copies that the snapshot lacks.
A link keeps the owners of all copies of its file, since two branches have no order.

**Cost:** One lookup in memory for each file of the snapshot.

**Test:** `original_and_its_successor_both_keep_their_recoded_copies`.
