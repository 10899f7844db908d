# A fragmented share was never rebuilt

**Found by.** The model tester `scale`.

**Symptom.** On a busy grid, the manager rejected one healthy target after another for a sparse file of 12,000 extents, and each
finished a copy that was never used.

**Cause.** The timeout assumed 1 MiB/s. A busy target paces scattered fetches to a sixth of that, and `move_rate` and other
managers' copies slow it further. The timeout for a lagging member made the same assumption.
A busy target also synced and paused after each extent, so it copied 31 a second instead of the documented 114.

**Fix.** Both timeouts extend while the server reports that it rebuilds records: to 32 KiB/s, or half the servers' median
`move_rate`, for the copies of all managers. If a copy with progress still times out, the file's next timeout is twice as long, so
every copy ends. A busy target syncs once for each 128 KiB.

**What failed.** A timeout for lack of progress alone lets a lying target claim progress for ever. Proving progress would not
help, since a liar can also copy slowly. So the extension has a limit.
A first limit of 128 KiB/s still rejected a healthy target on an overloaded machine.
Extents whose holes replace data are copied at 49 a second, up from 27. Keeping holes out of the queue of fetches did not raise that, and was undone.

**Cost.** A lying target can hold a repair 32 times as long as before. One more field in the health report.

**Test.** The four tests of slow targets in `slow_copies.rs`, and `fragmented_copies.rs`, in the manager's scenarios.
