# An unlock succeeded after a refused store (partly fixed)

**Found by.** A model tester of the mount's latest fixes. Rank 2, a gap in the fix of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** Two machines kept a counter mapped, and incremented it under a lock file. It was 4 after 6 or 7 successful unlocks of 8.

**Cause.** The first machine's write-back keeps the exclusive lease until its mapping ends, so the second machine's pages wait and are then refused. A refused write-back leaves nothing to commit, so the unlock saw no failure.

**Fix.** `flush_for_unlock` compares the file's drop count before and after its write-back, and fails if it has grown.

**What remains.** The two machines cannot take turns: one gets errors. A store that Linux has written back before the unlock, and that was refused then, is reported only by `msync` and `close`. Neither has a test.

**Cost.** An unlock also fails for a refused store that its lock was not meant to protect.

**Test.** `publications.rs`: `unlock_reports_a_refused_store_into_another_file`.
