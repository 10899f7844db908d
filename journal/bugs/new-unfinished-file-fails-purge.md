# A killed `put` failed `trash purge` after four of its servers were replaced

**Found by.** A model tester.

**Symptom.** The purge exited with 4 until the other servers discarded the file, after an hour.

**Cause.** No manager moves a file without a version, and the purge needed a write quorum to delete it.

**Fix.** If a read finds no version and the roster leaves no write quorum, the purge only removes the creation record. If it leaves no read
quorum either, the purge asks every server for a root instead.

**What failed.** The read alone still failed with five or more servers replaced.

**Cost.** If only unreachable servers have a root of such a file, the purge does not free it. That loses no data: the check only skips a deletion, of a file that no entry names.

**Test.** The two tests `creations::the_record_of_a_file_without_a_version_*` in `truckee-directory`.
