# A dead export's lease refused its successor

**Found by** the model tester `history`.

**Symptom.** An export was killed and started again, and two racks restarted 6 s later. The new export exited with 3.

**Cause.** A server's restart gives a recorded lease another 12 s, and the export waited for a fixed 15 s.

**Fix.** After 15 s, the export gives up only if the servers list a lease that is not merely inherited. Otherwise it waits again, for 2 minutes in all.

**What failed.** Nothing was tried and undone.

**Cost.** One more round before exit code 3.

**Test.** `leases::export_outlasts_a_dead_holders_lease_that_restarted_servers_extend` in `truckee-nbd`.
