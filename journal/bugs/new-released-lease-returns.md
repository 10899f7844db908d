# A released lease returned with restarted servers

**Found by.** A model tester.

**Symptom.** Three servers were down at an unlock. After their restart the lease was listed, `mv` exited with 3, and so did a write with one other server down.

**Cause.** Leases are now stored on disk, and a restart gives each a new term of 12 s. Those servers had missed the release. The durable records introduced it.

**Fix.** A sync marks a recorded lease as unproven if R peers lack it. Such a lease is not listed and refuses nothing. That also covers one that expired during the downtime.

**What failed.** We removed the lease instead. The expected failure then passed, but in two other tests a write committed under a lease. The peers answer alike
while its acquisition is still on its way to them, and the holder counts the earlier grant. Peers that record each release could tell the two apart. That needs a new
format of the record, and was not built.

**Cost.** A write that needs one of those servers waits until 12 s after its start, and then succeeds.

**Test.** `lease_that_ended_while_servers_were_down_does_not_return_with_them` and `restarted_servers_keep_a_lease_whose_request_has_not_reached_their_peers`
in `lease_continuity::records`. The wait is the expected failure `write_does_not_wait_for_a_server_that_has_missed_a_release`.
The lock model applies the rule at the end of a sync, to the earlier records of some peers.

Below ten racks, R peers can lack a shared lease that the other R have granted. It is then unproven until its next renewal, and still keeps writers out:
see `shared_lease_on_half_of_the_shares_outlasts_their_restart`.
