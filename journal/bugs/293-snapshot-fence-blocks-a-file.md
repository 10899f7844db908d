# 293: A snapshot's fence can block a file beside silent or lost servers (open, narrowed)

**Found by** the author of the fix of [bug 121](121-liar-changes-a-snapshot.md), whose cost it is.

**Symptoms.** A dead writer has left a proposal, and a snapshot read has fenced it.

| Form | Took | State |
|---|---|---|
| Writes failed | Two liars that signed their fences and then claimed the proposal, and two other members down | Fixed |
| `admin recover` could not move the file | Nine racks or fewer, three holders that were stopped at the read, and the loss of three other members | Fixed |
| A read capability could not read the snapshot, with all servers up | The return of those three holders | Fixed |
| Ordinary reads failed until the next write | A fast proposal, two liars that claimed it after a finished read, and two other members down | Fixed |
| Reads and writes fail while two members are down | Four members that claim the proposal, and fences without a certificate | Open |

**Cause.** The reports equal those of an acknowledged write, so a takeover must repeat the proposal, and the fences refuse that. In the third form the reader asked for a recovery that they refused as well.

**Fix.** Members sign their fences, and the reader stores the signatures with them as a [certificate](../../docs/snapshot-fences.md#certificates). Takeovers, handovers and ordinary reads with W reports exclude what it covers, and later snapshot reads return at once.
A reader that sees a fence no longer waits for a recovery, unless the possible holders exceed U.

| Other option | Why not |
|---|---|
| Limit U to k - 1, so that honest holders can never spread the proposal | One rack down would make every idle file unreadable on four and five racks, and liars remain |
| An unsigned note from the reader | A reader with two liars could then make a takeover discard an acknowledged write |
| Stop waiting for the recovery after a timeout | The fences would race each slow recovery of a large write, and leave the open form |
| Let the holder of a newer proposal sign | A peer may have exempted the stale one that it held before. A slow reader could then collect a certificate against a body that is decided later |
| Let an ordinary read use it with R reports | The four others may have learnt of the snapshot's deletion, and helped to decide the body |
| Send it with each answer to an ordinary read | After a backup in an outage, each read of each idle file would fetch it six times |
| Keep the certificate valid after the snapshot's deletion | The deletion ends the fences, so the body can then be decided |

**Cost.** Each answer in a fence round is signed and verified. If a member is silent or holds a stale proposal, each share also verifies and logs a certificate of about 850 bytes, once for each snapshot, and keeps it until the file's next write.
Later reads of that snapshot save the second round. An ordinary read that needs the certificate takes 0.5 s. It needs feature level 1.

**Tests.** `fenced_file_is_readable_beside_two_liars_and_two_stopped_racks`, `fenced_file_is_writable_beside_two_liars_and_two_stopped_racks`, `fenced_file_is_repaired_after_the_loss_of_three_servers` and `read_capability_reads_a_fenced_file_after_k_holders_return`.
`forged_certificate_excludes_no_write`, the two `certificate_of_a_deleted_snapshot_*` and `rules/fence_certificates.rs` guard the exclusion. The liars of the model and of the simulation sign any fence, and those of the model replay certificates.

## What remains

There is no certificate if the reader died before it sent one, lost its fence round to a takeover or a recovery, or was modified to skip its inspection. Nor is there one on full servers, if a member had no share or held another proposal, or after the file's next move.
If U + 1 to U + f members then claim the proposal, and fewer than X others answer, the file waits. Start one more member, or delete the snapshots that would show the proposal.

No rule of a takeover closes that gap. The same four claims and four fences follow a finished read with two liars, and an acknowledged write that two liars deny.
The fence must become a ballot that a higher one can preempt, and the read must return only once R members store its certificate. That needs a rank between recovery ballots, and moves and syncs that carry the certificate as they carry a vote. It was not built.

`fences_of_a_failed_read_block_no_write_beside_two_stopped_racks` is the expected failure.
