# Python locks a file that `recode` has replaced

Found by a model tester (the fixes of this round).

**Symptom.** Two clients held the exclusive lock of one path.

**Cause.** The fix of bug 155 had added `check_lockable` only to the mount.

**Fix.** Python's lock calls it too.

**Cost.** None.

**Tests.** `test_lock_of_a_recoded_file_is_refused`.
