# HTTP could not delete the entry of a tombstoned file

**Found by.** A model tester.

**Symptom.** `DELETE` and `PUT` of the path both gave 410, so the gateway could never use the name again.

**Cause.** `DELETE` opened the file to evaluate preconditions, also when there were none.

**Fix.** It opens the file only for a precondition. `PUT` gives 410 until the entry is deleted. That is the documented
answer for a file that is deleted, and it keeps a save from hiding an administrator's tombstone.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `conditions::entry_of_a_tombstoned_file_can_be_deleted` in `crates/cli/tests/http`.
