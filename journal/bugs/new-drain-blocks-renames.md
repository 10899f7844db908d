# Draining one server of a minimal grid failed renames and `rm -r`

**Found by.** A model tester.

**Symptom.** With one of ten servers draining or lost, a rename between directories or over a file failed with "cannot place
the file", while new files could still be created.

**Cause.** A transaction's decision record was created with exactly its directory's encoding, on active servers only.

**Fix.** If that does not fit the roster, the record gets the counts that a new file would get, with the directory's
tolerance of liars.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `renames::transactions_continue_while_a_server_of_a_minimal_grid_drains` in `truckee-directory`.
