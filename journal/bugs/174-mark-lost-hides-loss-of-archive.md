# `mark-lost` called a destroyed archive recoverable

**Found by:** a model tester of administration.

**Symptom:** With 22 shares of a 23-of-29 file left, `admin mark-lost` said that `admin recover` would do. With `--force` the file was gone. `recover` then tried for four minutes, and blamed healthy targets.

**Cause:** The risks were tested in the order W, R, k. An archive encoding has R below k.

**Fix:** `ListedFile::loses_latest_version` comes before any quorum. It counts the shares that have the latest version, since a member that missed a write still votes.
A recovery with fewer than k intact shares fails at once, and says so.

**Cost:** None.

**Test:** `loss_that_leaves_a_read_quorum_below_k_is_reported_as_unreadable` in `crates/cli/tests/admin_risks.rs`.
