# A restore left a link at the damaged copy

Found by a model tester (backup).

**Symptom.** The recoded copy had left the target, so the original came back from the trash. A link in the target kept the copy's bytes.

**Cause.** A link to a copy always counted as restored.

**Fix.** It counts only if the file's owner is outside the target.

**Cost.** None.

**Test.** `link_follows_an_original_whose_recoded_copy_has_left_the_target`.
