# 120: A snapshot showed half of a rename, or changed its answer

**Found by** a model tester of the admitted limits.

**Symptom.** `mv` was killed with its decision on two of six racks, and those were down at the first listing. One mount then had the file in neither directory.

**Cause.** The decision record is a file, and [bug 112](112-snapshot-changes-after-a-read.md) let its first read miss the decision. The client kept that answer only for 4,096 files.

**Fix.** That of bug 112: the read of the record now fails, or decides it, until its answer is final. The directory layer needed no change.

**Cost.** That of bug 112.

**Tests.** `snapshot_keeps_its_answer_on_a_rename_whose_decision_reached_only_stopped_racks`, and those of bug 112.
