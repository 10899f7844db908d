# 257. An interrupted Python change replaced the save of the lock's next holder

**Found by** a model tester of the connectors.

**Symptom.** Ctrl-C interrupted a rename inside `with lock:`. The next holder read the file and saved it, and the first client's rename then replaced that save.

**Cause.** The fix of [bug 195](195-unknown-outcome-cannot-be-learned.md) continues an interrupted change in the background, and the `with` block released the lock at once. A clean release makes no later holder fence.

**Fix.** The background task keeps the client's leases and local locks until it ends. `release` also waits for it, so that a program which exits next leaves no dead holder.

**Options.** A released lease could refuse new proposals. A mount needs the opposite, since it commits some buffered writes after their unlock.

**Cost.** After Ctrl-C, leaving the block waits for that change. A second Ctrl-C ends the wait.

**Test.** `test_interrupted_write_ends_before_its_lock`, with a release and with garbage collection.
