# A purge claimed a tree that had a leased file

**Found by.** The model tester `connectors`.

**Symptom.** After `rm -r` of a directory with an exported disk, the first purge made the tree unrestorable, and the disk was
freed when the export stopped.

**Cause.** The lease check before the irreversible claim covered only an entry that was itself a regular file.

**Fix.** A first pass lists the leases of every file in the tree, its inner trash included, before the claim. It saves its
position like the deletion does (see [the large tree](47-large-purge-never-advances.md)).

**What failed.** Moving a leased file to a trash entry of its own was rejected: the frozen directory would still own it, so a
concurrent purge could free it after a restore. A lease that begins after its file was checked only delays the deletion. A
lone file would have been deleted at the time of that check.

**Cost.** One more round trip for each purged file. A file whose servers do not answer now keeps its whole tree in the trash.

**Test.** `tree_purges::tree_with_a_leased_file_stays_restorable` in `truckee-directory`.

**After review.** A model tester leased an early file while a later one blocked the check, whose saved position then skipped
it. A blocked check now marks its generation, and the next one that passes starts again from the beginning
(`check_that_a_lease_has_stopped_starts_again`).
