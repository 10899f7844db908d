# Three gaps in the new handling of deleted files

**Found by.** A model tester, in the fixes of the decision records and of revocation.

**Symptom.** A decision record with a revoked signer left `status` at yes. A tombstone made a revocation exit with 1 on every run.
A deleted file with more shares than the grid had servers blocked `admin remove`.

**Cause.** The first was taken for beyond repair, the second for a placement to sign again, and the third for repairable although
no targets exist.

**Fix.** A deleted file with a quorum and a revoked signer counts as unopenable. The restoration skips tombstones. A deleted file
that does not fit the roster raises no alarm, and `remove` only keeps R of its shares.

**What failed.** Nothing.

**Cost.** None.

**Test.** The last two tests of `revocation.rs`, and `deleted_file_that_does_not_fit_the_roster_raises_no_alarm`, in the manager's
scenarios.
