# 329. A refused local write made another process's download mix two versions

**Found by** a model tester of the clients, as a gap in the fix of bug 252.

**Symptom.** `cat` had read 2 of 6 MiB when another machine rewrote the file. A local editor's stale write got `ESTALE`, and `cat` exited with 0 after 4 MiB of the new version. A local append had the same effect.

**Cause.** Each write was a barrier, also a refused one, and a barrier ended a pass without an error.

**Fix.** A refused write is no barrier. After a write by a process that is neither the reader, the opener nor its descendant, a pass in a rewritten version fails with `ESTALE`, or returns nothing at its end.

**Cost.** That reader has to start again.

**Test.** `refused_write_of_another_process_leaves_a_pass_in_its_version` and `append_of_another_process_moves_no_pass_into_a_remote_rewrite`.
