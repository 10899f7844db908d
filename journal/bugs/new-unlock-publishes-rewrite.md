# An unlock published an unfinished rewrite

**Found by:** a model tester.

**Symptom:** A program held an `fcntl` lock through one descriptor, saved through another and was killed. Its prefix replaced the file. An unrelated
process's unlock did the same to a running save.

**Cause:** The end of a file's last write lock completed any rewrite. Linux closed the locking descriptor first, and only the writing one looked for a kill.

**Fix:** While a file with a rewrite is locked, the `close` of any of its descriptors checks for a kill. An unlock completes only a rewrite through its own
descriptor, or by the holder or a descendant.

**What failed:** Nothing.

**Cost:** Such an unlock reads the writer's ancestors from `/proc`.

**Test:** `killed_writers` in `crates/mount/tests/simulated`.
