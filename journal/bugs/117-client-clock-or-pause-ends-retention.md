# 117: A paused client, or its wrong clock, ended a retention period at once

**Found by** model testers of directories and of the admitted limits.

| Symptom | Cause | Fix |
|---|---|---|
| A resumed `rm` purged the file that it had just removed | The expiry was fixed before the commit and its retries | The remover reads the servers' clocks after the commit, and stamps a late entry again |
| After a hypervisor's pause, a mount's removal skipped the trash | It extrapolated a reading by clocks that had stood still | The same |
| After such a pause, a gateway's overwrite kept no version | The same | The proposal expires with its stamp, by each server's clock. The writer then stamps it again |
| A write to a removed file got no period | The purge trusted the writer's change time, and took its distance in either direction | A time in the future is recent. A writer that is behind stores the servers' time |

A removal with a fast clock also scheduled a purge far ahead, which that client took to cover its later removals. A scheduled purge now covers only the entries that expire after it.

**Rejected.** Storing the file's version in the trash record covers no tree: its files are not read at the removal. An expiry on a removal's proposal would fail the whole batch, and needs a new ballot each minute.

**A wrong first version.** Every attempt expired. With a short period and silent liars each took over 3 s, and seed 2000000699 committed empty versions for ever. Only the first attempt expires now.

**Cost.** One round trip without a disk write after each removal or replacement. A period can be short by a thousandth, 3 s at least and 10 minutes at most.
After a pause, or a step of the servers' clocks, a write that retains commits an empty version first. A file whose change time is far ahead stays in the trash until then.

**A stop of the clocks.** A read that shows one now ends the client's readings, so a mount's removal, which follows a lookup, is stamped correctly at once. A write finds it through its own round, or through the
refusal of [bug 118](118-stopped-clock-grants-held-lock.md), and computes its change time again. Before, a write to a removed file kept the old time until its writer took a ballot.

**A remover that cannot stamp again.** One that was paused for the whole period before its commit still lost the period, if it then died or another client purged within two round trips.
So did a dead remover's proposal that the directory's next writer finished a period later, which can be the purge itself. Only a clock that was read after the commit bounds its time.
So an entry is now [unconfirmed](../../docs/retention-protocol.md#time) until a second write follows such a reading, and a purge confirms what a remover has left.

| Other option | Why not |
|---|---|
| An expiry on the proposal | A takeover must repeat a proposal that reached servers in time. The expiry that directories have counts by the boot clock, and a ballot after the pause reads offsets which hide it |
| Confirm in the background, once for a series of removals | Each program that exits after a removal would double that entry's period |

That costs a second write for each removal or replacement: three round trips for an unlink in place of two, or seven in place of four below ten racks. In the test of 100,000 entries, a removal sends 61 kB and an insertion 31 kB.
It was not timed on real processes. On a full grid, removals use the reserve about twice as fast: a model tester measured 600 bytes for each removal and server, against 320. An outage that begins between the writes delays the removal's success by a timeout. An entry whose remover dies there lasts for two periods.
Two crash tests of `trash.rs` and the audit of the file system simulation required a purge after one, and now allow such an entry exactly one more.

**A regression of that fix,** found by a model reviewer. The purge's confirmation also replaced the removal time, so the restore of a tree that was removed days after the entry put it back too.
A purge now moves only the expiry. The record stores that delay in 8 more bytes, taken from the longest descriptions of a remover, because the period is otherwise derived from the two times and would double for a later write to the file.
Skipping entries with a later time than their tree's would have left the false time in listings, and would trust the clocks of different clients.
A remover's own late stamp still is the removal time, since it cannot tell a pause before its commit from one after it.
The tests are `restored_tree_omits_an_earlier_removal_that_a_purge_has_confirmed` and `write_to_a_file_whose_removal_a_purge_has_confirmed_gets_one_period`.

**Left.** Release 0.3.0 cannot decode the flag, so feature level 0 keeps that gap: `paused_remover_at_feature_level_zero_shortens_no_retention` is an expected failure.
A journal that its database has removed needs no confirmation. It has no data to restore, and each transaction would pay for it.

**Tests.** `remover_that_is_paused_during_a_removal_and_then_dies_shortens_no_retention`, `write_to_a_removed_file_after_a_stop_of_the_clocks_gets_a_whole_period`, `pause_at_any_step_of_a_removal_shortens_no_retention`, `save_after_a_pause_that_stopped_the_clients_clocks_retains_its_parent` and `wrong_clock_of_a_removed_files_writer_shortens_no_retention`.
