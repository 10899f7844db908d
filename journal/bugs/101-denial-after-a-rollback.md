# A holder that was rolled back during a peer's sync hid a write

**Found by** the model, as `rollbacks` seed 58855. A model tester of the protocol's open failures wrote the fix. It was not tried on real processes.

**Symptom.** A read returned the version before an acknowledged one, although one intact copy existed and every rollback was detected. The file was 1-of-5 with f = 0.

1. Servers 1, 3 and 4 accept a fast write, which is acknowledged and has no root yet. Server 4 is rolled back.
2. Its sync hears that 1 and 3 hold the proposal, and that 0 and 2 do not.
3. Server 3 is rolled back too.
4. The fetch fails: server 1 does not deliver, and server 3 denies having the blocks.
5. `may_skip_proposal` counts 0, 2 and 3 as intact non-holders, so server 4 votes without the write.

**Cause.** A denial was judged by the sync state of the holder's earlier report, and an unsynced share answered a fetch like any other. By argument, 3-of-10 needed four servers that lie or are rolled back in that window.

| Option | Result |
|---|---|
| An unsynced share refuses a proposal that it lacks with `Syncing`, which is no denial | Chosen. It covers syncs, takeovers and handovers |
| The second inspection lowers each peer's sync state | It misses a rollback after that inspection |
| The model also forbids this rollback | It hides the case |

**Cost.** A step that needed the denial waits for its next attempt, whose report shows the same.

**Tests.** `holder_that_is_rolled_back_after_its_report_hides_no_write` and the mutation `UnsyncedHolderDenies` in the model, and a scenario in `restarts.rs`.
