# One large write made two versions

**Found by** `one_large_write_becomes_one_version`, once, at a load average of 150.

**Symptom.** One `pwrite` of 104 MiB raised the version by 2. The run kept no grid, so nobody saw the first version.

**Cause.** Three paths in the code give that count:

| Path | First version | Fits that run |
|---|---|---|
| A server answers the lease's promise over 50 ms late, so the holder [fences earlier proposals](../../docs/lease-protocol.md#earlier-proposals) | Empty | Yes. One paused server gives the same count every time |
| An acknowledgement has waited while the call sent no request for 30 s, by a clock that also runs while the mount is paused | A part of the write | No: the test has one thread, so nothing waited during the call |
| The thread that takes the inode's lock cannot start | A part of the write | Only at a limit on threads or memory, which that run did not report |

The first is correct, and the test was wrong to count it. The other two are bugs: another machine saw the start of a call, and a crash would have left it.

**Fix.** The timeout exists because a rename may hold the lock that its own commit waits for. It now fails the waiters with `EIO`, which releases that lock, and the
data stays buffered. It counts ticks, so a pause of the mount does not use it up. A shortage of threads or memory is retried every second.

**What remains.** The mount cannot take an inode's lock once its mount point is moved or lazily unmounted, and then commits at any request.

**Test.** `acknowledgement_fails_instead_of_committing_part_of_a_stalled_call` and `thread_limit_commits_no_part_of_a_call` in `crates/mount/tests/simulated/large_writes.rs`
failed before the fix. `atomicity::paused_server_adds_only_an_empty_version_before_a_large_write` in `crates/cli/tests/mount` reproduces the count. The two tests there
that counted versions now require that the retained parent directly precedes the result.
