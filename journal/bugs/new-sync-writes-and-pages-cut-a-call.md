# An `RWF_SYNC` write, or many mapped pages, committed a part of a large write

**Found by.** They were left open by [an earlier fix](new-large-writes-still-tear.md).

**Symptom.** Another machine saw the start of a buffered call without its end, and a crash could leave that version.

**Cause.** A write with `RWF_SYNC` or `RWF_DSYNC` shared the inode's lock with the call, so it could not wait for its end. Mapped pages joined the call's
batch, which was cut at 1,700 tree nodes. A `writev` that joined a nearly full batch was cut too.

**Fix.** Only `O_SYNC` and `O_DSYNC` descriptors share the inode's lock, since they make no buffered call. Past 1,200 nodes, an incomplete batch keeps further
pages in a layer of their own. Reads see that layer, and later writes replace its bytes. When the calls have ended, it becomes further versions, for the last
of which an acknowledgement waits. A call that joins a batch may exceed its limit by 100 nodes.

**What failed.** Three designs were rejected without being built. Committing the synchronous write ahead of the batch breaks the order of writes. Making the pages
wait can deadlock, because Linux waits for them under the inode's lock. Joining their ranges with the old bytes would make an ordinary `msync` upload the whole file.

**Cost.** Buffered writes to one file run one at a time. No signal ends the wait of one that Linux holds back. These rates are per second, from two alternating runs on a loaded machine:

| 4 KiB writes to one file | Before | After |
|---|---|---|
| fio, 16 threads | 9,200 | 2,900 |
| fio, 16 threads with `fdatasync` | 345 to 550 | 260 to 300 |
| Debug build, 64 threads with `fsync` | 209 to 215 | 102 to 131 |
| Debug build, 64 threads with `O_DSYNC` | 1,821 to 2,275 | 1,620 to 2,556 |

In [bursts](../mount-transfers.md#bursts), an earlier measurement of exclusive writes had 60 times the latency. It was not repeated.

The mount's own wait for the inode's lock does not starve. Beside eight processes that wrote without a pause, the slowest of 504 closes took 0.75 s.

**Test.** `atomicity::write_with_rwf_sync_commits_no_part_of_a_large_write` in `crates/cli/tests/mount`. In `crates/mount/tests/simulated/large_writes.rs`,
`write_back_of_many_pages_commits_no_part_of_a_large_write` and the two tests after it. Each fails without its fix. No test fails without `BatchQueue::may_split`,
which covers a read that spans both the split and the next commit.
