# 331. A save that retained nothing and did not shrink the file was not forwarded

**Found by:** a model tester of the operator's tools.

**Symptom:** 8 s after a `put --trash-retention 0s` of longer contents that three servers had missed, a reviewer's `salvage --at-version` returned the replaced bytes.

**Cause:** The fix of [bug 184](184-reviewer-salvages-cut-version.md) told a save from an edit by the root's size and retained versions.

**Fix:** That test is deleted, so the writer checks the delivery of every root. A flag for rewrites would have left edits in place exposed.

**Cost:** With a member down, f + 1 requests for each edited file and second. None on a healthy grid.

**Test:** `reader_cannot_salvage_a_version_from_servers_that_missed_an_edit_in_place`, whose write neither retains nor shrinks its parent.
