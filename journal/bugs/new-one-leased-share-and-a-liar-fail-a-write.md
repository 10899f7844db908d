# Open: one leased share and a liar fail a write

**Found by** the simulation, in seed 102057869. It also fails on commit 16de564.

**Symptom.** On four racks, a write failed as unavailable with one lying server. Nothing was written, and no answer was wrong.

**Cause.** One server still recorded a lease, so each quorum of nine needed the liar. It granted some promises, but no proposal got nine acceptances.
A writer waits for such a lease to expire only if its last promise round lacked a quorum. Here the deadline fell in a proposal round.

**Fix.** None has been tried. The writer could remember that a lease on at most f servers blocked an earlier round.

**Test.** None reaches it now. Seed 500927 does on commit 669c0e1: ten racks, one leased share and two liars. Its schedule has changed since, and 2,700 other seeds did not fail.
