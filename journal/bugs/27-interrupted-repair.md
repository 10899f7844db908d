# An interrupted repair made files with six intact members unreadable

**Found by** the model tester `admitted`.

**Symptom.** Two racks were down and being replaced, and two more servers went silent during a handover. Reads failed until those returned,
although the same failures before the move leave the file readable.

**Cause.** A joining share got read access from R reports only where two racks can leave fewer than W members. On ten racks it waited for W.

**Fix.** There, R reports now give access for reads only. Such a share refuses commits, so readers return just the roots that need no write-back.

**What failed.** Plain reduced access would let readers accept a write-back to R shares, and so give up monotonic reads on ten racks.

**Cost.** None.

**Test.** `file_with_a_read_quorum_stays_readable_when_its_repair_is_interrupted` in `interrupted_moves`.
