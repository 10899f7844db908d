# Stopping the mount committed half-written rewrites

**Found by.** The model tester `mount`.

**Symptom.** At SIGTERM a program got `ENOTCONN`, closed its file, and the prefix replaced the saved version.

**Cause.** Writes were refused before the rewrites were dropped, and a `close` in between completed one. Any other refused write
had the same effect.

**Fix.** A refused write drops its rewrite before the call returns. From the start of an unmount, a call that would complete a
rewrite drops it, because the program may have failed on another file of the mount.

**What failed.** Nothing.

**Cost.** A program cannot repeat a failed write within a rewrite. It must save again.

**Test.** `drops::rewrite_with_a_refused_write_is_not_committed` and `drops::close_during_shutdown_commits_no_rewrite`.
