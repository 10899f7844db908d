# 417. Python's exit committed the half-written file of an interrupted thread

**Found by** a model tester of the fix of bug 405, which had missed it. The fix of 397 had caused both. No release has it.

**Symptom.** One Ctrl-C while a worker thread ran `to_csv`, `fsspec.open_files` or its own context manager replaced the file with the partial one, without a message.

**Cause.** The exit looked for a running frame's references only at the stream and its known wrappers. These frames refer to a list or another owner.

**Fix.** The interpreter waits for every thread that is no daemon. If one is still running afterwards, the wait was interrupted, and the exit commits no unclosed file.

**Cost.** That exit also discards a complete file that was merely never closed, with an error message.

**Test.** `test_exit_discards_a_file_whose_owner_is_unfinished[interrupted_wait_for_a_thread]`.
