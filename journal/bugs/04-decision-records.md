# Maintenance destroyed the decision records of renames

**Found by.** The model tester `operator`.

**Symptom.** After an `mv` was killed between its commit and its cleanup, replacing five disks in turn, or draining and removing
five servers, made the moved file and both directories unreadable for good. `status` answered yes throughout.

**Cause.** A decision record is a deleted file, and every tool took a deleted file to be worthless. The manager repaired it last
and never inspected it, the servers' sweep skipped it, and `status`, `admin remove` and the revocation of a manager did not count
it. The reader also asked a full quorum for a version that can have no successor.

**Fix.** A deleted file that can still be repaired is queued by its spare shares, inspected, sampled, counted as degraded, and
part of the answer of `status`. It blocks `remove` and a revocation like a live file. When its quorum fails, `get_final_metadata`
accepts the deleting root from any member. A classic root is accepted only when no read quorum can miss it, so that no later
reader finds the rename undecided. `admin tombstone` leaves a deleted file alone, because a tombstone reads as an abort.

**What failed.** Counting every deleted file would fail `status` and `remove` permanently on a grid with older losses, since
nothing can move a file without a quorum. Such a file blocks only the removal of its last shares.

**Cost.** A drain or a disk replacement ends only when the deleted files have moved too. Each periodic sweep asks the peers of
deleted shares. A read of a decision that fails takes up to 2 s longer, and a transaction with priority reads its rival's record
once before it aborts it.

**Test.** `deletions.rs` in the manager's scenarios, and `deleted_file_needs_its_servers_and_takes_no_tombstone` in `admin.rs`.
