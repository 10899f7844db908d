# In a snapshot, a missed link returned the bytes from before `recode`

Found by a model tester (backup).

**Symptom.** The snapshot was newer than the `recode` and a later save, and the read succeeded.

**Cause.** Reads in snapshots skipped the check for the mark, so that older snapshots would stay readable. Those have a version without the mark anyway.

**Fix.** The check applies in snapshots too.

**Cost.** A backup of such a link now fails, as a live one does.

**Test.** `link_that_the_search_misses_gives_no_old_bytes`.
