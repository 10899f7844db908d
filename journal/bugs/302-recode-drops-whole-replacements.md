# 302. `recode` kept only 16 of up to 144 versions

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 154.

**Symptom.** A file with 40 versions had 16 after `recode`, which exited with 0.

**Cause.** It retains each version of the copy with an edit of one byte, which avoided the old limit of 4 whole replacements. All then counted toward the limit of 16.

**Fix.** `Edit::retain_copy_of` gives the copy's entry the kind of the original's. Level 0 keeps the old behaviour, since a copy lacks the protections that let its original exceed 4.

**Cost.** None.

**Test.** `copy_keeps_more_whole_replacements_than_edited_versions`.
