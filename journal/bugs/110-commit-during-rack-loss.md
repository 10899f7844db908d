# Below ten racks, a file that was being edited when two racks failed was unreadable

**Fixed for a running writer and for every acknowledged version. Found by** a model tester of the targets. It was the price of [bug 74's fix](74-reads-go-back-below-ten-racks.md).

**Symptom.** On four to nine racks, reads of such a file failed as unavailable until W servers answered.

**Cause.** Two racks leave six of ten shares. They had the new root, and no [evidence](../final-roots.md) that it had been on W. They could not return the older version, since the write might be acknowledged.
Nor could they return the new one: the four silent shares might lack it, and with a liar they are a later read quorum that goes back.

Some state must block readers, as the proof below shows. The mistake was that this state was the root, which nobody can take back.

| Option | Result |
|---|---|
| Acknowledge only after L + f + 1 shares have synced the statement | A third round, and a busy file still blocks whenever the racks fail in the second |
| Return a root from 7 holders, and let five answers wait for any proposal | No gain if four shares are down. A silent server beside two racks would block every file with a failed write |
| Fast proposals everywhere, which the writer takes back | Any dead writer's proposal blocks reads, and so does an acknowledged one whose root has not left |
| Let the writer take back the root | Shares have applied it, and every reader that finishes a commit would need another synced round |
| **Block on the confirmation, which the writer can retract** | Chosen |

**Fix.** A new kind of proposal takes three rounds: accept, confirm, commit. Readers ignore the acceptances, wait for a confirmation that fewer than R shares lack, and return the root from any share.
Only a ballot's writer can sign a root from its confirmations. So a writer that loses its quorum in that round retracts them, and readers return the parent. Servers recover a dead writer's confirmed proposal like a fast one.

A takeover's confirmation replaces earlier ones, which may have a root. It is retractable only if R promises showed none.

The model then found that a recovery counted a share that answered its commit with evidence as failed, so two liars could end every attempt there. Such an answer now counts.

**Cost.** Below ten racks, an edit takes three synced rounds instead of two, and a queue of edits two instead of one. It no longer sends a statement. A read waits about a second for a writer that has died after
its confirmation. The kind and the retraction need feature level 1, so the bug stays until `admin upgrade finalize`. Ten racks pay nothing.

**Tests.** `confirmed_proposals` in the testkit's scenarios, `dies_in_confirm_on_4_and_5_racks`, the model's mutation `EveryConfirmationIsRetracted`, and `promises_hold_on_six_racks`.
That check had stopped all commits before it killed racks. It now kills them under load and requires reads, unless a survivor shows an unfinished takeover or recovery.

## What remains

The file is unreadable until W servers answer if the racks fail while it has a confirmation that nobody can retract: its writer has failed too, and the servers' recovery has not finished, or a takeover was repeating a confirmed body.
`file_stays_readable_if_its_writer_and_two_of_five_racks_fail_between_confirmation_and_root` is the expected failure.

A restart of the survivors widens that. If one of them has a dead writer's confirmation, the five others exclude it, and the file is readable. After a restart they adopt it, and reads wait for W servers.
`file_with_one_surviving_confirmation_stays_readable_after_a_restart_without_two_racks` is the expected failure. They cannot skip it: on five racks, the same answers come from three old disks that were among eight confirmers,
with a root on the failed racks that a reader has seen. Three old disks are [within the bound](../../docs/rollbacks.md#limits), so returning the parent would make reads go back. The test of a running writer also restarts the survivors, and their reads continue.

No protocol with monotonic reads avoids that. Let reads finish on the servers S1 alone and on S2 alone, with at most f in both, as [R servers do on four to nine racks](36-monotonic-reads.md#proof).
Take the first step of a write after which one of them, say S1, returns the new version. Let the writer die there, and the servers in both sets lie to S2.
S2 then sees a state from before that step, in which it does not return the new version. It must not return the old one either, because a read on S1 may have preceded it. So it waits.
With a dead writer and the other servers down, nothing changes that state. A protocol can only choose which step it is, and we chose one that a running writer can undo.
