# `admin remove` destroyed a write that only former members had

**Found by.** A model tester.

**Symptom.** A file that broke the rack rule was drained while a large write committed. `remove` succeeded before the new members
had caught up, and the write was lost.

**Cause.** Such a file moved all its shares at once, and targets join with the version that they copied. The risk check counted a
member that is behind like a current one, and considered former members only during a handover.

**Fix.** While fewer than W members of a moved file are current, `remove` and `mark-lost` refuse a former member that still has
its data. Below k + f they refuse any server. A file that breaks the rack rule moves no more sound shares at once than a valid
placement needs.

**What failed.** Nothing.

**Cost.** Such a drain takes several moves.

**Test.** `former_members_are_needed_until_w_members_have_the_latest_version` and
`drain_of_a_file_that_breaks_the_rack_rule_keeps_w_members_in_each_move` in the manager's scenarios.
