# 293: A snapshot's fence can block a file beside silent or lost servers (open)

**Found by** the author of the fix of [bug 121](121-liar-changes-a-snapshot.md), whose cost it is.

**Symptom.** A dead writer has left a proposal, and a snapshot read has fenced it. The file then refuses writes and moves, and reads too if the proposal is fast, while the reports neither exclude it nor exempt it.
With 3-of-10 on ten racks that takes two liars that claim it, and two other members down. Without liars it takes an encoding with k at most U, holders that were silent at the read or a recovery that raced it, and members that are down or lost later.

A second form (argued): k to U holders of such an encoding were silent at the read. Once they return, a read capability waits for a recovery that the fences refuse, until the file's next write.

**Cause.** The reports equal those of an acknowledged write. Before the fences, the takeover repeated the proposal, and the snapshot changed.

**Remedy.** Start one more member, or delete the snapshots that would show the proposal.

**Next step.** Signed fence acknowledgements, which a takeover could count as an exclusion.

**Test.** `fenced_file_is_writable_beside_two_liars_and_two_stopped_racks`, an expected failure.
