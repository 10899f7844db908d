# A drain granted a lock twice, and a write passed a lease after a restart

**Found by** the model tester `protocol`.

**Symptom.** A waiter got a held lock when seven shares moved within one renewal interval. A write changed an NBD export's file 2 s after a restart.

**Cause.** Leases were only in memory. Only a restart started a grace period, and it stopped only acquisitions.

**Fix.** A share records its unexpired leases and the last break in its control record before it answers. It honours them after a restart, and a joining
share inherits them from the handover's reports. There is no grace period any more. A release now follows moves and is repeated until W shares have it.

**What failed.** The first fix was a grace period of 3 s for every restart and move. A rival still got the lock of a holder that was paused for longer, every
write after a restart waited 3 s, and a listing showed no lease meanwhile. A period as long as the lease exceeds the default timeout.
Inheriting only the leases that over f members report is unsafe (mutation `HandoverNeedsProof`), so the others delay requests. For a whole 12 s, a liar's
invention failed ten of 4,000 managed seeds. Such a lease now lasts only the 6 s for which a holder relies on it, W denials disprove it, and a write
that meets it extends its deadline.

**Cost.** An acquisition and a release each log a control record, and a shared acquisition waits for a sync. A restart gives a dead holder's lease
another 12 s. A liar can delay writes for 6 s after a move.

**Test.** `lease_continuity::records`, `paused_clients::lease_of_a_paused_holder_outlasts_a_restart`, and the lock model's mutations
`RestartForgetsLeases` and `HandoverNeedsProof`.
