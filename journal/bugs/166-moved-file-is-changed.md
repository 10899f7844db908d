# `sync` and a restore change a file that was moved away

Found by a model tester (backup).

**Symptom.** A file that a colleague moved out of the destination during the run was overwritten at its new path. A restore moved back whichever file had a scanned name by then.

**Cause.** Updates went through the listed capability, and moves went by name alone.

**Fix.** Updates use `commit_to_entry`, with the path of the directory, and moves use `rename_listed_entry`. Each directory is checked for its path before its removals and at its end.

**Cost.** Each update of a file makes two versions of its directory, which concurrent updates share, and takes about four more round trips.

**Tests.** `file_that_leaves_the_destination_during_its_update_is_not_changed`, `file_that_takes_a_scanned_name_is_not_moved_back`.
