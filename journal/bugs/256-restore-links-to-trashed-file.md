# A restore linked to a file in the trash

Found by a model tester (backup).

**Symptom.** After `rm -r show`, a restore of `show/shots` put back a link to `show/library/tree` and exited with 0. The link ended when the trash expired.

**Cause.** A file in the trash reads like any other, and nothing in it records its removal.

**Fix.** At the first link to a file that the snapshot's target does not own, the restore lists the trash below the target's capability. It names such a link and the trash entry to restore, and exits with 1.

**Options.** Restoring the owner would change entries outside the target. Checking only new links missed one that came back with its directory.

**Cost.** That restore lists every directory of the root. It cannot see the trash of another root.

**Test.** `link_to_a_file_in_the_trash_is_named_until_that_is_restored`.
