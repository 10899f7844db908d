# A restore into a removed directory exited with 0

Found by a model tester (backup).

**Symptom.** An alias still reaches a removed directory. A restore or `sync` without changes succeeded there, and the purge then deleted the tree.

**Cause.** Only a change noticed the removal.

**Fix.** Both check that their root is active, and a restore of a file by its capability that it is not replaced.

**Cost.** At most one round trip.

**Test.** `restore_refuses_a_removed_target_and_a_parent_that_has_become_a_link`.
