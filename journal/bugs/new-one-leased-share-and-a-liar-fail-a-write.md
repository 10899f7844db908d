# Open: one leased share and a liar fail a write

**Found by** the simulation, in seed 102057869. It also fails on commit 16de564.

**Symptom.** On four racks, a write failed as unavailable with one lying server. Nothing was written, and no answer was wrong.

**Cause.** One server still recorded a lease, so each quorum of nine needed the liar. It granted some promises, but no proposal got nine acceptances.
A writer waits for such a lease to expire only if its last promise round lacked a quorum. Here the deadline fell in a proposal round.

**Fix.** None has been tried. The writer could remember that a lease on at most f servers blocked an earlier round.

**Test.** The expected failure `write_outlasts_one_leased_share_beside_a_liar_that_only_promises`. There eight shares hold the proposal, so the write ends as
indeterminate after 7 s. Seed 500927 reached it on commit 669c0e1, with ten racks and two liars, but its schedule has changed since.
