# Three faults of appends

**Found by.** Two model testers: of the page cache, and of a studio's programs.

**Symptom.** `pwritev2(RWF_NOAPPEND)` through an `O_APPEND` descriptor was appended. After an append, `tell` lacks other machines' appends. Another append could land inside a `writev` of over 256 tiny buffers.

**Cause.** Linux sends the descriptor's flags, takes the offset from its cached size, and marks no request as the last of its call.

**Fix.** `KernelSize` tracks the sizes that the kernel may have had since the last write, and any other offset fails with `EOPNOTSUPP`, as the flag does before Linux 6.9. After an `O_TRUNC` those bounds start at 0, until a write through that descriptor or its release shows that the `open` has returned.

Each append of 256 bytes or more takes the lease for its call. Three mounts with records of 1,000 buffers mixed 104 and 95 of 120 before, and none in two runs after.
Two earlier trials of that failed other mounts' appends with `EBUSY` after a crash. So an append now waits 15 s for a holder without a lock, which outlasts a dead mount's lease.
It is still committed outside the queue and without a condition. Otherwise a partition between its lease and its commit would fail the log's descriptor for good.
The first version dropped an `O_SYNC` append whose lease an outage had refused, and the next `fsync` succeeded. `two_mounts_under_faults_are_linearizable` found that. It now stays buffered, at any length.

**What remains.** `RWF_NOAPPEND` at an offset that the kernel may have had as its size is appended: its request equals that of an append. Writing at such an offset would overwrite other machines' records.
`tell` cannot be fixed. The reply to a write has only a count, which Linux adds to the offset that it chose, and no request precedes that choice. An error would fail every append to a shared log.

**Cost.** Such an append takes two round trips, where a series took one each. On a loaded machine, appends of 300 bytes fell from 273 and 346 to 133 and 177 a second, and those of three mounts together from 155 and 239 to 94 and 123. Shorter ones are unchanged.
After a crash in an append, other mounts' appends wait for 12 s. An append behind an unlocked writer fails after 15 s instead of 5.

**Test.** `positional_write_is_not_appended`, `positional_write_is_not_appended_after_a_truncating_open`, `append_of_hundreds_of_tiny_buffers_is_not_interleaved` and `appends_continue_after_a_partition_at_any_point_of_one`. `unlocked_append_reports_its_offset` and `positional_write_at_the_cached_size_is_not_appended` are expected failures.
