# A lease or a waiter on two shares blocked a writer until its deadline

**Found by** seed 75000967 of the plain simulation.

**Symptom.** On four racks, where W is 9, two clients each started a write and took a shared lease at the same time. After 19 s both writes failed as
unavailable, not as leased. With two liars, an exclusive acquisition and a waiter blocked each other in the same way.

**Cause.** Eight shares promised each writer's ballot, and two refused it because the rival's lease had arrived first. The writer repeated the request only to
those two. Up to f refusals may be lies, so it could not report the lease. In the second case the two shares had queued a waiter, which waited for the other
shares' grants.

**Fix.** A writer that only such refusals block asks its promisers again, and so learns of a lease that has reached them since. An acquisition in that state
passes the queue.

**What failed.** Nothing was tried and dropped.

**Cost.** Such a writer polls all shares every 20 ms.

**Test.** `lease_continuity::fences::writer_reports_a_lease_that_reaches_its_promisers_after_their_promises`, and
`leases::racing_clients_hold_the_lease_in_turn_with_two_servers_down_or_lying`.
