# False `ESTALE` errors

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** SQLite in WAL mode got "disk I/O error" after it had waited for another machine. On one mount, appends and saves that raced with a local rename failed.

**Cause.** A descriptor kept the base of its `open` unless its first read reached the end, so bytes that had changed before it read them refused its write. And a rename between a lookup and its `open` finds no hold on the replaced file, which then counts as replaced by another client.

**Fix.** The first read moves the base, and any growth that it does not show counts as unseen.
A rename holds its target, and records in its node that this mount has replaced it. A later `open` restores that to its own hold.
That fixed only the appends: 18 of 360 saves still failed, because a read of the replaced file became the reader's base. So each removal also keeps a base that follows the name, which such an `open` gets.

**Options.** Failing that `open` makes Linux repeat the lookup, but only once, and misses a rename that is still in flight. A hold from the lookup on would block purges for as long as Linux caches the inode.

**What remains.** 2 of 1,440 saves still got `ESTALE` beside the appender, for an unknown reason, so that has no test. One guess was an append by a session that starts after the rename has paused the target's commits.
With such an `open` waiting for the rename, 1 of 2,880 failed. That was not kept.
In the simulation, two savers and an appender on one mount made 480 saves at staggered delays with no failure, so there is no expected failure yet. They fail at once without Linux's lock of the directory, because a rename moves the bases only after its reply.

**Cost.** One base for each of the last 4,096 removals.

**Test.** `write_succeeds_if_the_bytes_changed_before_the_descriptor_first_read_them`. `open_of_a_file_that_this_mount_has_replaced_since_the_lookup_gives_no_false_conflict` and `read_of_a_file_that_this_mount_has_replaced_since_the_lookup_refuses_only_a_stale_save`.
