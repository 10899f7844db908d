# After a restart without two racks, an unfinished write blocks an archived file

**Partly fixed. Found by** a model tester of the core.

**Symptom.** A dead writer's edit of a 6-of-12 file is on one server. With two racks down, the other ten restart, and the file is unavailable until a rack returns.

**Cause.** It is the second wait of [bug 111](111-undocumented-waits.md). A restarted share cannot fetch a proposal with fewer than k holders, and too few servers answer to skip it. A larger k makes that possible for more counts of holders.

**Fix.** A share skips a proposal whose holders and the silent members are fewer than k together. It would have skipped it after their answers anyway, so no bound changes. That ends the wait for one to three holders.

**What remains.** With four or five holders, the two silent servers could complete six copies. The running servers then hold exactly what an acknowledged write leaves after four or three disks have dropped it.
Serving would hide that write although k copies exist, which the [bound](../../docs/rollbacks.md#limits) forbids. The fix would be a weaker bound for archives, so they wait.

**Cost.** None.

**Tests.** `archive_with_an_unfinished_write_is_readable_after_a_restart_without_two_racks`. `archive_is_readable_after_a_restart_if_only_two_silent_racks_could_complete_its_write` is an expected failure.
