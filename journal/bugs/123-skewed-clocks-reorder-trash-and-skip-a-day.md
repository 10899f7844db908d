# 123: With skewed clocks, `trash restore` returned an earlier file, and the schedule skipped a day

**Found by** a model tester of the admitted limits.

| Symptom | Cause | Fix |
|---|---|---|
| A third of restores gave the earlier of two removed files | The trash was ordered by removal time | A record has the directory's version, which orders it |
| A day had no snapshot, after the clocks had once been a day ahead | The schedule skipped a name that existed | It returns to the corrected time, and gives such a name a suffix |

A scheduled snapshot is now due only by a [majority of the clocks](../retention-time.md), so a minority cannot evict old ones either.

**Cost.** Nine bytes in a trash record, from feature level 1 on; below it the order is still by time. The remover's description is cut at 190 bytes in place of 200.

**Tests.** `restore_takes_the_last_removal_although_an_earlier_one_has_a_later_time` and `schedule_ignores_a_minority_of_clocks_and_skips_no_day_after_fast_ones`.
