# A killed `put` failed `trash purge` after four of its servers were replaced

**Found by.** A model tester.

**Symptom.** The purge exited with 4 until the other servers discarded the file, after an hour.

**Cause.** No manager moves a file without a version, and the purge needed a write quorum to delete it.

**Fix.** If a read finds no version and the roster leaves no write quorum, the purge only removes the creation record.

**What failed.** Nothing.

**Cost.** With five or more of its servers replaced within that hour, the file has no read quorum either, and the purge fails until the hour ends.

**Test.** `creations::the_record_of_a_file_without_a_version_and_a_write_quorum_is_removed` in `truckee-directory`.
