# `trash purge` reported a refusal after it had destroyed files

**Found by:** a model tester of recorded histories.

**Symptom:** Exit code 3 or 4 and "purged 0 entries", with part of a removed tree deleted and the tree beyond restoring.

**Cause:** Only a finished entry counted as an applied step. The error of an unfinished one was hidden by an earlier entry's conflict, or by a later failed read.

**Fix:** An indeterminate purge counts as a step too, so any refusal of that run becomes exit code 5.

**Cost:** None.

**Test:** `purge_that_has_deleted_part_of_a_tree_reports_no_refusal` in `crates/cli/tests/admin_risks.rs`.
