# Disks that filled during a write blocked truncation and reads

**Found by** the model tester `admitted`.

**Symptom.** Another program filled four disks while a write was in flight. The file then refused truncation, and with two more racks down also reads.

**Cause.** Six acceptances can be neither excluded nor stored on seven shares. Hash votes finish the version with six copies, which blocks writes, and
they need five holders.

**Fix.** Partly fixed. A live writer withdraws the proposal with an empty version, and reports "no space". That is safe because only it can sign a root
from its own ballot. The fault remains if the writer dies first, or if its write is staged, shrinks the file or changes a directory.

**What failed.** A plain empty version lets two liars raise the fork alarm: they refuse the proposal, and later claim the votes that decide it. So the empty
version's write id names what it withdraws. For a dead writer, four holders could vote with the full shares. But two of them may be liars, and the
version would then have fewer than k copies.

**Cost.** None on a grid with space. If two liars and two full disks cause a withdrawal, and its writer dies before the empty version has a root, the
liars may still raise a false alarm.

**Test.** `live_writer_withdraws_a_write_that_a_write_quorum_cannot_store` and `liars_cannot_report_a_withdrawal_as_a_fork` in `hash_votes`, and the
model's family `withdrawals`. `file_stays_readable_with_four_full_disks_and_two_racks_down` in `open_bugs` shows the dead writer's case.
