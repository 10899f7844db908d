# 126: `version keep` or `chmod` ended the lock of a mount that was cut off

**Found by** a model tester of recorded histories.

**Symptom.** After a partition of 14 s, the holder's next write gets `ESTALE`, although nobody has written or locked the file.

**Cause.** A writer took an exempt ballot only after a lease has refused an ordinary one. An expired lease refuses nothing, and the ordinary ballot counts as another client's use.

**Fix.** A client without a lease on the file takes exempt ballots from the start for an edit that no lease refuses. The writer machine's rules for such ballots now follow the ballot, and not a known rival lease.

**Cost.** The client's next change of the contents needs a new ballot. Exempt ballots have no priority, so after three backoffs the writer takes ordinary ones, which can still end such a lease.

**Test.** `attribute_change_does_not_end_a_lock_during_an_outage`.
