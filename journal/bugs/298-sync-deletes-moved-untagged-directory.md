# `sync --delete` trashed a moved directory that had no tag

Found by a model tester (review of fixes). A variant of 250. Partly fixed.

**Symptom.** A colleague filled a directory with a sync of one file, or with a sync that was killed, and moved it into another sync's destination. `--delete` trashed it without `--force`.

**Cause.** Only the last step for a directory wrote its tag, and neither sync reaches that step.

**Fix.** A sync records the directory's entry when it opens it for writing. That tag has no properties: recording the current ones would let the sync drop a colleague's extended attributes.

**Cost.** One more commit for each directory in its first sync.

**Open.** The ancestors of a destination get no tag, so a move of one into another destination is not noticed. Tagging them would write to directories outside the destination. A directory with the tag of release 0.3.0 keeps it until it is finished, because [301](301-backup-refuses-its-own-directory.md) depends on it.

**Tests.** `moved_destination_of_a_single_file_sync_is_not_deleted`. Expected failure: `moved_parent_of_a_destination_is_not_deleted`.
