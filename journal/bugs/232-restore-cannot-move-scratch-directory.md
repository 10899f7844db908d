# A restore could not move a scratch directory back

**Found by:** a model tester of merged fixes. The fix of bug 177 caused it.

**Symptom:** After one scratch directory was moved into another, every `snapshot restore` failed with the error for scratch data.

**Cause:** The new rule also refused the restore's own move, to the ordinary parent that the snapshot shows.

**Fix:** A bulk command's move of a directory skips the rule.

**Cost:** None.

**Test:** The end of `renames::scratch_subdirectory_cannot_move_into_an_ordinary_directory` in `crates/directory/tests/simulated`.
