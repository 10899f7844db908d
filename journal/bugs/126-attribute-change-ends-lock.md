# 126: `version keep` or `chmod` ends the lock of a mount that is cut off

**Found by** a model tester of recorded histories.

**Symptom.** After a partition of 14 s, the holder's next write gets `ESTALE`, although nobody has written or locked the file.

**Cause.** A writer takes an exempt ballot only after a lease has refused an ordinary one. An expired lease refuses nothing, and the ordinary ballot counts as another client's use.

**Open.** The fix is an exempt ballot from the start. The writer machine ties its rules for such ballots to a known rival lease, and the model runs all its writers under that policy, so it needs both changed.

**Test.** `attribute_change_does_not_end_a_lock_during_an_outage`, an expected failure.
