# Bytes changed under a shared lease

**Found by** the model tester `protocol`.

**Symptom.** A write that raced with a shared acquisition, or that a dead writer had left, committed after the holder's first read. A lease that three
servers lacked let some writes through.

**Cause.** The acquisition only read the file, which excludes a proposal without ending it. A refused writer also repeated its own proposal under an
exempt ballot as soon as its first W reports failed to exclude it.

**Fix.** A shared grant reports the share's open proposal. A holder with the key fences as an exclusive one does, and one without makes the servers
recover the proposal. An exempt ballot waits for the reports that may exclude its candidate.

**What failed.** Shares cannot simply refuse a recovery under a lease: readers that cannot exclude the proposal would wait until the lease ends.

**Cost.** A shared acquisition waits for all shares, for up to 50 ms. A holder without the key
cannot end a proposal on shares that it does not reach.

**Test.** The tests in `lease_continuity` that name a shared lease. `proposal_on_three_unreachable_servers_does_not_apply_under_a_readers_lease` is
expected to fail.
