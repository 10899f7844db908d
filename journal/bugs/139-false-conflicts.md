# False `ESTALE` errors

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** SQLite in WAL mode got "disk I/O error" after it had waited for another machine. On one mount, appends and saves that raced with a local rename failed.

**Cause.** A descriptor kept the base of its `open` unless its first read reached the end, so bytes that had changed before it read them refused its write. And a rename between a lookup and its `open` finds no hold on the replaced file, which then counts as replaced by another client.

**Fix.** The first read moves the base, and any growth that it does not show counts as unseen.
A rename holds its target, and records in its node that this mount has replaced it. A later `open` restores that to its own hold.
That fixed only the appends: 18 of 360 saves still failed, because a read of the replaced file became the reader's base. So each removal also keeps a base that follows the name, which such an `open` gets.

**Options.** Failing that `open` makes Linux repeat the lookup, but only once, and misses a rename that is still in flight. A hold from the lookup on would block purges for as long as Linux caches the inode.

**The last cause.** 7 of 4,500 saves still failed. Linux revalidates a cached target without the directory's lock, so a lookup can find the source under its new name before the rename returns.
That counted as another client's rename, and got a new node, which Linux forgot at once. The rename then found no node for its source, and moved no base. Such a lookup now waits for the rename.
The check for a lookup that a rename has overtaken also directly precedes the node's registration now, and covers its own repetition.

**Wrong guesses.** An append by a session that starts after the rename has paused the target's commits, and the limit of 16 bases for each file. A log showed neither: the base was of an earlier file.
Random schedules in the simulation found nothing, because they looked up only under the directory's lock and forgot no inode.

**Cost.** One base for each of the last 4,096 removals. The waiting lookup would have waited for the directory's lock anyway.

**Test.** `write_succeeds_if_the_bytes_changed_before_the_descriptor_first_read_them`. `open_of_a_file_that_this_mount_has_replaced_since_the_lookup_gives_no_false_conflict` and `read_of_a_file_that_this_mount_has_replaced_since_the_lookup_refuses_only_a_stale_save`. `lookup_that_overtakes_a_local_rename_causes_no_conflict` forces the last schedule.
