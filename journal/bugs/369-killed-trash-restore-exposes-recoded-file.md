# A killed `trash restore` makes the old bytes of a recoded file readable (open at feature level 0)

**Found by:** a model tester of the fixes of trees. It is a variant of [bug 165](165-links-read-recoded-file.md).

**Symptom:** `trash restore --as` of the original is killed before its decision. The original stays in the trash, but its capabilities and links return the bytes from before a later save. 3 of 80 kills showed it.

**Cause:** `write_file_intent` replaces the ID and the format of the mark with those of the restore, so `check_not_recoded` no longer sees a `recode`, whether the intent is pending or aborted.

**Fix:** From feature level 1 on, the restore of a recoded file has a public record and a mark of format 4. An abort leaves that format, and a read that finds the pending mark looks up the outcome.

**Cost:** Two round trips for each read of the pending mark. As with `recode`, a reader of the file can abort one attempt of the restore.

**Test:** `restore_that_crashes_at_any_point_leaves_no_recoded_file_readable`.

**Open:** Release 0.3.0 knows no public record, so at feature level 0 a reader cannot learn the outcome. Refusing every read of the pending mark would make a restored file unreadable after a kill that follows the decision.
Expected failure: `crashed_restore_of_feature_level_zero_leaves_no_recoded_file_readable`.
