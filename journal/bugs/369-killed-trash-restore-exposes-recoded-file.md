# A killed `trash restore` makes the old bytes of a recoded file readable (open)

**Found by:** a model tester of the fixes of trees. It is a variant of [bug 165](165-links-read-recoded-file.md).

**Symptom:** `trash restore --as` of the original is killed before its decision. The original stays in the trash, but its capabilities and links return the bytes from before a later save. 3 of 80 kills showed it.

**Cause:** `write_file_intent` replaces the ID and the format of the mark with those of the restore, so `check_not_recoded` no longer sees a `recode`, whether the intent is pending or aborted.

**Options:** None was built.

| Option | Obstacle |
|---|---|
| Keep the label of `recode`, and refuse every read of the pending mark | After a kill that follows the decision, the restored file is unreadable until its next write |
| Give the restore a public record and format 4, and let readers resolve its outcome | It is the next thing to try. It changes the meaning of a stored mark, and covers only feature level 1 |

**Test:** the expected failure `restore_that_crashes_at_any_point_leaves_no_recoded_file_readable`.
