# Zeroed parts of the log hide a write

**Found by** the model tester `admitted`. Partly fixed.

**Symptom.** The last batches were zeroed on eight of ten killed servers, and a read returned the previous version. A zeroed gap of over 12 MiB before
intact batches also passed without an alarm.

**Cause.** Zeros after the last valid batch are what a power loss before the next write leaves. Replay searched only 12 MiB for a later batch.

**Fix.** Replay searches the whole ring again, so a gap of any length is a rollback. A zeroed end is still found only by the witnesses, which learn a
server's position within about nine seconds.

**What failed.** Three designs for the end were examined, and none was built. The end mark's second copy is overwritten by the lost batches. A trailer
after each batch can itself be lost in a torn write, so a power loss would raise false rollbacks on all servers at once. A position in the superblock needs a
second sync in each commit. A pattern that is durable ahead of the batches would tell zeros from unused space, but needs a new log format, and misses
a disk that returns its old content.

**Cost.** A start reads the whole log, 64 to 192 MiB in requests of 4 MiB, instead of its used part and 12 MiB.

**Test.** `zeroed_gap_of_any_length_before_a_batch_is_a_rollback` in `crates/store/tests/store/start_up.rs`. The open part is the expected failure
`zeroed_log_ends_on_most_servers_hide_no_write` in `testing/testkit/tests/scenarios/log_damage.rs`.
