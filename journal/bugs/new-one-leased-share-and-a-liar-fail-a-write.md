# One leased share and a liar fail a write

**Found by** the simulation, in seed 102057869. It also fails on commit 16de564.

**Symptom.** On four racks, a write failed as unavailable with one lying server. Nothing was written, and no answer was wrong.

**Cause.** One server still recorded a lease, so each quorum of nine needed the liar. It granted some promises, but no proposal got nine acceptances.
A writer waited for such a lease to expire only if its last promise round lacked a quorum. Here the deadline fell in a proposal round.

**Fix.** An operation remembers that a share has refused it for a lease, in any round. If it then times out with W servers reachable and at most f such refusals, it waits once for that lease to expire.

**Cost.** Such a write reports a failure with another cause up to 12 s later, and one liar can cause that.

**Test.** `write_outlasts_one_leased_share_beside_a_liar_that_only_promises`, which was an expected failure.
