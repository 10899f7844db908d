# 321. A partition during a short append failed its descriptor for good

**Found by** a model tester of the mount's fixes, as a gap in the fix of bug 138.

**Symptom.** The append got `EIO`, and every later write through that descriptor `ESTALE`.

**Cause.** An append under 256 bytes that has been refused for 1 s takes the lease, and was then committed with a condition, as a positional write is.

**Fix.** The length no longer matters. An append has a condition only if a lock, a descriptor or a buffered change relies on the lease, or if its request is maximal.

**Cost.** None.

**Test.** `appends_continue_after_a_partition_at_any_point_of_a_queued_one`. An earlier attempt had passed: the partition must fall within one round trip, and another client must append during it.
