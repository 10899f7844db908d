# A crashed removal seemed to delete a listed file

**Symptom.** `a_removal_that_crashes_at_any_point_is_purged_without_a_walk` listed a directory 5 s after the remover's crash, ran a purge, and found the listed file deleted.

**Cause.** The check was wrong. The proposal had reached only some servers, so the listing could exclude it. A later read met other servers, and had it recovered before the purge read the trash.
An unacknowledged removal may apply at any time until the directory's next version.

**Evidence.** 1,600 simulated crashes (40 seeds, 60 to 99 network writes). In 14 the removal applied between the listing and the purge, and in 141 within the next 100 s. In none was a deleted file still listed.

**Fix.** The test commits another change first, which decides the version. It then requires that the purge deletes exactly a removed file, and that the entry stays as it was.

**A missed purge.** A removal that applied only after its whole retention period missed its scheduled purge (137 of those 141, with the collector's clock ahead). A collector that has found no trash now commits an empty version, and reads the trash again, before it drops the schedule's record.
`undecided_removal_frees_no_listed_file_and_misses_no_purge` has no other change before the purge, and failed without that.
