# A deleted file of a small encoding made `status` answer no for good

**Found by.** A model tester.

**Symptom.** A grid grew from six racks to twelve. Its old file was copied and deleted, as the runbook says. `status` still exited with an error: "1 deleted files
could no longer be repaired".

**Cause.** Two racks leave such a file fewer than W shares even if it has all of them, and nobody can give a deleted file another encoding.

**Fix.** A deleted file counts only if two racks would also leave it fewer shares than if it had all.

**What failed.** Nothing.

**Cost.** The answer can be yes although two racks would end the repair of such a deleted file. It still checks that its last version stays readable.

**Test.** `deletions::deleted_file_of_a_small_encoding_affects_the_answer_only_while_it_lacks_a_share` in the manager's scenarios fails without the fix.
