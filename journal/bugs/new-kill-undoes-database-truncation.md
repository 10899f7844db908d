# Killing SQLite rolled back its committed transactions

**Found by:** a model tester.

**Symptom:** SQLite had emptied its journal or WAL, kept it open and was killed. The next opener lost up to all committed rows. The fix for
[unfinished rewrites](64-unfinished-rewrites.md) had introduced this.

**Cause:** An `ftruncate` to 0 began a rewrite, and a kill dropped it. That brought the old journal back beside a newer database.

**Fix:** A kill drops only a rewrite that `O_TRUNC` has begun. After an `ftruncate` it commits, and the old version goes to the trash. The truncation of a
locked database's journal is committed in its call, because the database's lock may end before the journal is closed.

**What failed:** A rule for descriptors that have already written was not built: a new process also empties a WAL that it has only read.

**Cost:** One commit for each such truncation. A killed save that begins with `ftruncate` must be restored from the trash.

**Test:** `killed_writers` in `crates/mount/tests/simulated`.
