# Cancelled uploads left their stagings behind

**Found by** the model tester `stress`.

**Symptom.** After a client had dropped twelve uploads of one file, no client could upload to that file for ten minutes.

**Cause.** The discard went on the interactive lane and overtook the `Begin` that waited on a full bulk lane. The connection stayed open, so
servers never took the staging for abandoned.

**Fix.** Each share that has not answered the seal gets a second discard on the bulk lane, behind all its steps. The others get none there,
since it could overtake the proposal.

**What failed.** Nothing.

**Cost.** One small request for each such share.

**Test.** `abandoned_uploads::cancelled_uploads_leave_no_staging_behind_a_full_link`.
