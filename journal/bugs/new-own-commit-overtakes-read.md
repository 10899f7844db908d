# A write on the same mount caused `ESTALE`

**Found by:** a model tester.

**Symptom:** A process read a file while a neighbour appended to it. Its later save was refused as another client's change.

**Cause:** Bases follow the mount's own commits, but a read records its base only when it returns. A commit in between left that base behind for good.

**Fix:** The mount remembers its last 256 consecutive commits to each of 1,024 files, and a read's base starts at the end of that chain.

**What failed:** Nothing.

**Cost:** Up to 10 MiB of memory.

**Test:** `stale_saves::local_append_that_overtakes_a_read_causes_no_conflict` in `crates/mount/tests/simulated`.
