# Zeroed parts of the log hid a write

**Found by** the model tester `admitted`.

**Symptom.** The last batches were zeroed on eight of ten killed servers, and a read returned the previous version. A zeroed gap of over 12 MiB before
intact batches also passed without an alarm.

**Cause.** Zeros after the last valid batch are what a power loss before the next write leaves. Replay searched only 12 MiB for a later batch.

**Fix.** After each batch is synced, and before it is acknowledged, the store writes the log's end to the file `log-end`. A log that ends earlier is
rolled back, whether its sectors are zeroed or old. So is one whose record is invalid. The record outlasts a kill at once, and a power loss after 100 ms.

**What failed.** The first fix searched the whole ring. It missed a lost end, and made every start read up to 192 MiB. The record now bounds that search:
ten servers with full-sized logs restart in 0.19 s, and in 1.5 to 1.7 s with the record deleted (three runs each, on a loaded machine).
A record or a trailer that shares the batch's sync can outlast a torn batch, so a power loss would roll back all servers at once.

**Cost.** Each group commit waits for one write to the page cache, on another thread. A busy server makes ten more syncs a second, and one for each 8 MiB of log.
A power loss within 100 ms of a write, on a disk that also loses that synced write, is left to the witnesses. A second sync in each commit would not close
that: a disk that drops its last synced writes drops the later record too. It then holds the same bytes as after a power loss just before the write.

**Test.** `log_end.rs` and `start_up.rs` in the store's tests, and `zeroed_log_ends_on_most_servers_hide_no_write` in
`testing/testkit/tests/scenarios/log_damage.rs`, which was an expected failure. In `log_end.rs`, `synced_write_that_the_disk_drops_in_a_power_loss_is_a_rollback`
is the expected failure for those 100 ms, and `record_is_synced_once_in_100_ms_and_once_for_8_mib` bounds the cost.
