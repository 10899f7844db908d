# Three old disks lost an acknowledged write

**Found by** the simulation with old disks, seed 114002522. We first blamed a rollback of seven disks, from a list in the log that the fault never uses. It was two of 2-of-7.

**Symptom.** Eight servers accepted a write, and its writer died before the root left. Three disks dropped it, and three holders started late. On real processes, 9 of 10 runs read stale data, and 7 acknowledged its version twice.

**Cause.** A restarted share skipped a proposal that it could not fetch, and the proposal's own holders counted toward the quorum that allowed that.

**Fix.** A [stricter sync rule](../sync-rule.md), and a bounded wait for silent members after an unclean stop.

**Test.** `three_old_disks_hide_no_write_without_a_root` was an expected failure, and `two_old_disks_hide_no_write_of_seven_shares_without_a_root` scripts the seed's encoding. `sync_bound.rs` enumerates the bound. The scenarios in `member_wait.rs` and the model's `volatile-caches` cover more disks.
