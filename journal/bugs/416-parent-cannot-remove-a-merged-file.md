# 416. A parent could not remove a file after its child had repeated a refused save

**Found by** a model tester of the fix of bug 333, which had caused it. No release has it.

**Symptom.** A job runner read a file. A child's save was refused, and a second child merged and saved. Each `unlink` by the runner then failed with `ESTALE`.

**Cause.** The refusal had set two guards for the parent, and the successful save removed only one.

**Fix.** It removes the second together with the first, and only then, since the second can also stand for the parent's own backup rename.

**What remains.** If the parent has used up the first guard before that save, it must read the file again before it can remove it.

**Cost.** None.

**Test.** `parent_removes_a_file_after_a_child_has_repeated_its_refused_save`. `parent_removes_a_file_that_it_has_opened_before_a_repeated_save` is an expected failure.
