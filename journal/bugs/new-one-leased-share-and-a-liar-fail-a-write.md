# Open: one leased share and a liar fail a write

**Found by** the simulation, in seed 102057869. It also fails on commit 16de564.

**Symptom.** On four racks, a write failed as unavailable with one lying server. Nothing was written, and no answer was wrong.

**Cause.** One server still recorded a lease, so each quorum of nine needed the liar. It granted some promises, but no proposal got nine acceptances.
A writer waits for such a lease to expire only if its last promise round lacked a quorum. Here the deadline fell in a proposal round.

**Fix.** None has been tried. The writer could remember that a lease on at most f servers blocked an earlier round.

**Test.** The expected failure `write_outlasts_a_lease_on_one_server_beside_a_liar`. The first seed's schedule has changed, so it runs seed 500927:
ten racks, one leased share and two liars.
