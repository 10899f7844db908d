# 299. A restore accepted a link to a recoded file in the trash

**Found by** a model tester of the fixes of trees, in the fix of bug 256.

**Symptom.** It exited with 0, and the purge then ended the link.

**Cause.** The branch that keeps a link to a copy by `recode` returned before the check.

**Fix.** It checks the copy's identifier.

**Cost.** None.

**Test.** `link_to_a_recoded_file_in_the_trash_is_named`.
