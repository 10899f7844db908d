# 124: A refused `lock break` ended the lock

**Found by** model testers of recorded histories and of the connectors.

**Symptom.** With four of ten servers down, the command exited with 4, yet the holder lost its lock, and another client had it without the 13 s wait. Python's `break_locks` never waited.

**Cause.** Each share revokes at once, but a missing quorum was reported as a refusal. A failed acquisition for the wait was ignored.

**Fix.** Both are `Error::BreakIncomplete`: exit code 5, or `IndeterminateError`. The command also waits if it finds no holder, since its predecessor may have removed one. Python calls the same function.

**Cost.** 13 s for a file without a holder.

**Test.** `break_without_a_write_quorum_is_indeterminate`.
