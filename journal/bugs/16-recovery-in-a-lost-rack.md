# `admin recover` found no target in a lost server's rack

**Found by.** The model tester `admitted`.

**Symptom.** With four servers lost and one replacement in the rack of one of them, recovery failed for most files.

**Cause.** The lost share with the lowest index took the only target. The unreplaced share of the target's rack kept its label, so
the rack had two shares, W rose to 8, and the plan was dropped.

**Fix.** A target takes over the absent share of its own rack, if that has no other target.

**What failed.** Nothing.

**Cost.** None.

**Test.** `recovery_uses_one_replacement_in_the_rack_of_any_lost_server` in the manager's scenarios. It fails with the fix reverted.
