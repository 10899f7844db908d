# A deleted file kept a grid from shrinking below its read quorum

**Found by.** A model tester. It was a regression from the fix of [bug 4](04-decision-records.md).

**Symptom.** With one deleted or tombstoned file, `admin remove` refused for good to shrink ten servers to five.

**Cause.** It required R holders, which the remaining servers could not be.

**Fix.** A deleted file that no longer fits the roster must keep f + 1 shares. A tombstone must keep R holders, or as many as there are active servers.

**What failed.** Nothing.

**Cost.** Such a deleted file stays readable, but cannot be repaired if the grid grows again.

**Test.** `grid_with_only_deleted_files_can_shrink_below_their_read_quorum` in `crates/cli/tests/admin.rs`.
