# Deleted files without a quorum starved all repair

**Found by.** A model tester. It was a regression from the fix of [bug 4](04-decision-records.md).

**Symptom.** Five servers of 1,500 deleted files were gone, and the others restarted. No live file was rebuilt afterwards, and those servers stayed `waiting`.

**Cause.** Their shares can never sync. Each scan queued the files as critical, ahead of all live ones, and each attempt waited 5 s for the lagging members.

**Fix.** A deleted file without W intact shares is queued only while a server lacks its deletion, and then last. A server does not count a deleted file's share as waiting.

**What failed.** Nothing.

**Cost.** None.

**Test.** `deletions::deleted_files_without_a_quorum_delay_no_repair_and_raise_no_alarm` in the manager's scenarios.
