# After a restart without two racks, an unfinished write blocks an archived file

**Open. Found by** a model tester of the core.

**Symptom.** A dead writer's edit of a 6-of-12 file is on one server. With two racks down, the other ten restart, and the file is unavailable until a rack returns.

**Cause.** It is the second wait of [bug 111](111-undocumented-waits.md). A restarted share cannot fetch a proposal with fewer than k holders, and too few servers answer to skip it. A larger k makes that possible for more counts of holders. No fix was tried.

**Test.** `archive_with_an_unfinished_write_is_readable_after_a_restart_without_two_racks`, an expected failure.
