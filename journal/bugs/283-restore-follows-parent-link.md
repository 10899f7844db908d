# A restore followed a link in its target's parent path

Found by a model tester (backup).

**Symptom.** The parent had become a link to another project, whose directory went to the trash.

**Cause.** The parents were opened like any path.

**Fix.** A link there is refused unless it leads to the snapshot's directory.

**Cost.** None.

**Test.** `restore_refuses_a_removed_target_and_a_parent_that_has_become_a_link`.
