# 310. A mount's own append ended its shared lock

**Found by** a model tester of the fixes of snapshots and locks, as a regression from the fix of bug 118.

**Symptom.** One process appended to a log, and another on the same mount took a shared lock on it. At the first renewal both got `ESTALE`, in 7 to 10 of 10 locks, with no fault.

**Cause.** Each renewal compares the contents with those at the acquisition, until the holder's own write ends that check. An own write that was proposed before the acquisition had recorded them
committed afterwards, and counted as another client's.

**Fix.** The client remembers the version that it is proposing, and the last one that it has won. If either follows the acquisition's root, that write ends the check, as a later one would.

**Options.** An acquisition could wait for the writer's queue, but a busy log never empties it. A proposal that has failed does not count: a rival may have taken a ballot since, and only the check finds its write.

**Cost.** None.

**Test.** `own_append_does_not_end_a_shared_lock`.
