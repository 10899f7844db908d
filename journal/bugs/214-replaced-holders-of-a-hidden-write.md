# A move kept a hidden write hidden, and its holders freed a forked branch

**Found by** a model tester of the operator's procedures.

**Symptom.** After `admin trust-disks`, a manager replaced the three stopped holders of a write. When they returned, an idle file kept its old contents. For an edited one they freed their branch without an alarm.

**Cause.** A former member only asked whether the members had enough. It never offered them a later root, and compared only roots that were at most one version apart.

**Fix.** It sends its root to the members that lack it, which then catch up from the previous placement. Before it frees its data, it compares its branch with the members' history, as a catch-up does.

That comparison is skipped if no member answers it within 500 ms, or keeps that root.

**Cost.** One request for each release of a share that is two or more versions behind.

**Test.** `replaced_holders_reveal_a_hidden_write_when_they_return`.
