# A backup refused its own directory in every run

Found by a model tester (review of fixes). The fix of [254](254-directory-attributes-are-dropped.md) caused it.

**Symptom.** Either release 0.3.0 had written the backup, and an extended attribute of a source directory had a new value. Or a run was killed while the source had mode 700, which then returned to 755.

**Cause.** Release 0.3.0 recorded no properties. And a sync restricts a directory's mode before it copies, but recorded the mode only afterwards, so the next run took the restriction for someone else's.

**Fix.** The second fix of 254 accepts the tag of 0.3.0. A sync now restricts the recorded mode too, on a grid and in the local log.

**Cost.** One more commit when a source directory loses a class's read permission. A local record is written just after the `chmod`, because the directory may be inaccessible before; a kill between the two still needs `--force` once.

**Tests.** `mode_that_a_killed_sync_has_restricted_follows_the_source_again`, `directory_attributes_that_a_sync_drops_without_a_record_go_to_the_trash`.
