# `sync --delete` trashed a moved directory that had no tag

Found by a model tester (review of fixes). A variant of 250.

**Symptom.** A colleague filled a directory with a sync of one file, or with a sync that was killed, and moved it into another sync's destination. `--delete` trashed it without `--force`.

**Cause.** Only the last step for a directory wrote its tag, and neither sync reaches that step.

**Fix.** A sync records the directory's entry when it opens it for writing. That tag has no properties: recording the current ones would let the sync drop a colleague's extended attributes.

**Cost.** One more commit for each directory in its first sync.

**Second fix.** The ancestors of a destination had no tag, so a move of one was not noticed. A sync now gives one to each ancestor below its capability that has none. That changes no attribute, and costs a read
for each ancestor in every run, and one commit in the first. Treating an untagged directory as moved would instead need `--force` when a backup's root is widened to its parent.

A move before the first sync of this release is not noticed. A directory with the tag of release 0.3.0 keeps it until it is finished, because [301](301-backup-refuses-its-own-directory.md) depends on it.

**Tests.** `moved_destination_of_a_single_file_sync_is_not_deleted`, `moved_parent_of_a_destination_is_not_deleted`, `parent_of_a_destination_can_be_synced_later_unless_it_has_moved`.
