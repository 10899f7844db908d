# A released lease returned with restarted servers

**Found by.** A model tester.

**Symptom.** Three servers were down at an unlock. After their restart the lease was listed, `mv` exited with 3, and so did a write with one other server down.

**Cause.** Leases are now stored on disk, and a restart gives each a new term of 12 s. Those servers had missed the release. The durable records introduced it.

**Fix.** A sync marks a recorded lease as unproven if R peers lack it. Such a lease is not listed and refuses nothing. That also covers one that expired during the downtime.

**What failed.** Nothing was built and dropped. Removing the lease would be unsafe: the peers answer alike while its acquisition is still on its way to them, and the holder counts the earlier grant.

**Cost.** A write that needs one of those servers waits until 12 s after its start, and then succeeds.

**Test.** `lease_that_ended_while_servers_were_down_does_not_return_with_them` and `restarted_servers_keep_a_lease_whose_request_has_not_reached_their_peers`
in `lease_continuity::records`. The lock model applies the rule at each restart.
