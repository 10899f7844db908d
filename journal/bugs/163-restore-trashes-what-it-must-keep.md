# A restore trashes what it must keep

Found by a model tester (backup).

**Symptom.** With exit code 0, a restore trashed the owner of a link that it restored, copied a directory and trashed the original, and after a 9 s outage trashed 256 of 600 copies by `recode`. The purge then ended links and versions.

**Cause.** Nothing related new entries to the links of the snapshot. A directory could not leave one that was still in the trash. Any error while reading the predecessors of a file counted as "none".

**Fix.** An entry that owns a linked file stays. Trashed ancestors that the snapshot has come back under temporary names as soon as an entry must leave them. A directory in the way of the target is searched before it is trashed. An outage in the scan is a failed entry, after which the run copies nothing and takes no file from the trash.

**Options.** Repeating the directory pass until nothing moves still copies needlessly if one true copy lies between two moves, and costs a pass for each level.

**Cost.** A new file that stays unreadable makes every restore of its tree incomplete, until it is purged or tombstoned.

**Tests.** `owner_of_a_restored_link_stays`, `files_are_moved_back_from_trashed_and_displaced_directories`, `new_file_that_cannot_be_read_is_not_trashed`.
