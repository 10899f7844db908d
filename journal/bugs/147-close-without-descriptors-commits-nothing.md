# At the descriptor limit, a `close` succeeded without a commit

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** A worker thread's `close` of a rewrite succeeded while all servers were paused.

**Cause.** The mount could not open `/proc/TID/status`, and took the thread for a hidden, unrelated process.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` are now errors. An `open`, a first write, a `close`, a rename or a change of attributes that gets one fails with `EIO`, and a rewrite keeps the old contents. If the cause of a `close` cannot be read, it counts as a kill.

**Options.** A flush's lock owner identifies a table of descriptors, but an `open` names none. A thread that `hidepid` hides still counts as a process.

**Cost.** At that limit, even an unrelated child's `close` of an inherited descriptor drops the rewrite.

**Test.** `call_of_an_unidentified_thread_fails_and_keeps_the_old_contents`.
