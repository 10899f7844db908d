# `snapshot restore` trashed a moved copy by the `recode` of release 0.3.0

**Found by:** a model tester of the fixes of trees. The fix of the false list of predecessors in [bug 163](163-restore-trashes-what-it-must-keep.md) caused it.

**Symptom:** The restore exited with 0, took the original from the trash, and trashed the copy. The purge ended the copy's versions, and links outside the target.

**Cause:** Such a copy has no family, so outside the original's directory it counted as a new file.

**Fix:** A file without the family that lists a file of the snapshot as its predecessor is never trashed as a new entry. It stays, with a warning, in every run.

**Options:** Trusting the list if the original is replaced or deleted would write the snapshot's bytes into a forged file after any save by rename, since release 0.3.0 gave `recode` no mark of its own.

**Cost:** The path gets the original, while outside links keep the copy, whose contents are not reverted. A writer of the tree can make a file outlast a restore, which then names it.

**Test:** `unverified_copy_in_another_directory_stays_for_its_links`.
