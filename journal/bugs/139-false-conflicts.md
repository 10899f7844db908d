# False `ESTALE` errors

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** SQLite in WAL mode got "disk I/O error" after it had waited for another machine. On one mount, appends and saves that raced with a local rename failed.

**Cause.** A descriptor kept the base of its `open` unless its first read reached the end, so bytes that had changed before it read them refused its write. And a rename between a lookup and its `open` finds no hold on the replaced file, which then counts as replaced by another client.

**Fix.** The first read moves the base, and any growth that it does not show counts as unseen. The second fault is open.

**Options.** Failing that `open` makes Linux repeat the lookup, but only once, and misses a rename that is still in flight. A complete fix takes the hold at the lookup.

**Test.** `write_succeeds_if_the_bytes_changed_before_the_descriptor_first_read_them`. `open_of_a_file_that_this_mount_has_replaced_since_the_lookup_gives_no_false_conflict` is an expected failure.
