# 400. A process's own rewrite counted as another client's, and refused its extension

**Found by** a model tester of the fixes, as a regression from the fix of bug 338.

**Symptom.** A process overwrote an existing file, and another machine edited one record in place. Each `truncate` or `fallocate` by that process that grew the file failed with `ESTALE`.

**Cause.** A session builds the status of its commit with the parent's metadata. So the saved base had the previous rewrite time, and the current one looked like another client's.

**Fix.** The status gets the rewrite time that its batch has committed. The session's base has it from then on, and so do the pinned pages that use that.

**Cost.** None.

**Test.** `extension_succeeds_after_its_own_rewrite_and_a_remote_edit`.
