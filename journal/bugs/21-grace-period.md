# A drain granted a lock twice, and a write passed a lease after a restart

**Found by** the model tester `protocol`.

**Symptom.** A waiter got a held lock when seven shares moved within one renewal interval. A write changed an NBD export's file 2 s after a restart.

**Cause.** Only a restart started a grace period, and it stopped only acquisitions.

**Fix.** One grace period of 3 s starts when a server restarts or a share joins. It stops acquisitions, and the promises and proposals of all but a
recorded exclusive holder.

**What failed.** A grace period as long as the lease exceeds the default timeout, so every write after a restart would fail. Even 3 s timed out a write that
met two moves in a row (managed seed 74000138). A move now leaves a write at least 5 s.

**Cost.** After most of a file's shares restart or move, writes wait 3 s instead of 2 s.

**Test.** `joining_shares_grant_no_lease_before_the_holder_renews` and `restarted_servers_admit_no_write_before_the_holder_renews` in
`lease_continuity`, and the lock model's mutation `NoGracePeriod`.

**Still open.** If a holder cannot renew for over 3 s just as most of the file's servers restart or move, a rival can acquire its unexpired lease.
The holder learns that at its next renewal. `paused_clients::lease_of_a_paused_holder_outlasts_the_grace_period_of_a_restart` is the expected failure.
