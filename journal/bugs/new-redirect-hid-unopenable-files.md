# An old redirect hid unopenable files from `status`

**Found by.** A model tester.

**Symptom.** `status` exited with 0 for files under a revoked signer, if one former member still had an older, valid placement.

**Cause.** The scan took the older placement for the file's, and the members' dropped entries for denials.

**Fix.** The revoked placement is the file's if over two servers list it and the older one has fewer than W members left.

**What failed.** Nothing.

**Cost.** None.

**Test.** `unopenable_file_is_reported_beside_an_older_redirect_and_can_be_restored` in the manager's scenarios.
