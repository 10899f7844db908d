# 359. NBD retained a version after each write with an unknown outcome

**Found by** a model tester, as a lead.

**Symptom.** Twelve partitions during writes left seven retained versions in place of one. Each keeps the space of all that is overwritten afterwards.

**Cause.** The client records its own contents only at an acknowledgement, so it takes a resolved write for another client's change.

**Fix.** An export retains nothing after a write has retained its parent. Its exclusive handle refuses any other client's contents.

**What remains.** A resolved write does not report a retention, so the export retains once more if that was its first write.

**Cost.** None.

**Test.** `writes_with_unknown_outcomes_retain_no_further_version`.
