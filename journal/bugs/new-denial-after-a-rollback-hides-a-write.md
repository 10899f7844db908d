# A holder that is rolled back during a peer's sync hides a write

**Open.** Found by the model: `rollbacks`, seed 58855, on 1416adfe and 70859017. It has not been tried on real processes.

**Symptom.** A read returns the version before an acknowledged one, although one intact copy exists and every rollback is detected. The file is 1-of-5 with f = 0.

1. Servers 1, 3 and 4 accept a fast write, which is acknowledged and has no root yet. Server 4 is rolled back.
2. Its sync hears that 1 and 3 hold the proposal, and that 0 and 2 do not.
3. Server 3 is rolled back too. It says so in the sync's second inspection, which collects only roots.
4. The fetch fails: server 1 does not deliver, and server 3 denies having the blocks.
5. `may_skip_proposal` counts 0, 2 and 3 as intact non-holders, so server 4 votes without the write. With 0 and 2 it is a read quorum.

**Cause.** A denial is judged by the sync state of the holder's earlier report. By the server's code, an unsynced share answers a fetch like any other. The model forbids a rollback while a round counts that
server's reply, but no longer sees the first inspection's replies once the second has begun.

**Extent,** by argument. Such a server counts like a liar in that sync. With 3-of-10, it takes four servers that are liars, undetected old disks or rolled back within that window, and a failed fetch.

| Option, none built | Cost |
|---|---|
| An unsynced share refuses a proposal that it lacks with `Syncing`, which is no denial | Probably the fix. A sync that needs the denial waits for its next attempt |
| The second inspection lowers each peer's sync state | It misses a rollback after that inspection |
| The model also forbids this rollback | It hides the case |

**Test.** `holder_that_is_rolled_back_after_its_report_hides_no_write` in the model, an expected failure.
