# A slow save with a short retention got a false conflict

**Found by:** a model tester of merged fixes. The fix of bug 117 caused it.

**Symptom:** With `--trash-retention 1h` and 120 KiB/s, each `put` of 256 KiB exited with 3, with no other client. With the default, a proposal would have to take 10 minutes.

**Cause:** A proposal that retains its parent expires with its stamp. The writer then decides that version with an empty body, and the edit's condition took it for a rival's.

**Fix:** The condition advances past the writer's own empty version.

**A wrong first plan:** to advance every condition. A directory's pages name the version that they become, and any successor of a version ends the lock on an entry in `commit_to_entry`.
Those two use `Edit::require_direct_successor`, and start again when it fails.

**Cost:** A conditional write can get a version above its base + 1. The slow save is still uploaded twice.

**Test:** `slow_conditional_save_with_a_short_retention_succeeds`.
