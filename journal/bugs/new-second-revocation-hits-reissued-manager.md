# Repeating a forced revocation revoked the reissued manager

**Found by.** A model tester.

**Symptom.** A forced revocation left a file unopenable, and the name was issued again. The runbook's second `revoke` then revoked the new credential,
exited with 0, and restored no file.

**Cause.** A name means its latest credential.

**Fix.** While files have a revoked signer, `revoke` without `--force` refuses a name that an earlier manager had, and prints the keys to pass instead.

**What failed.** Nothing. Restoring the files of all earlier keys was rejected, because a routine revocation would then trust a stolen key's placements.

**Cost.** Such a revocation takes one more scan.

**Test.** `second_revocation_of_a_reissued_name_needs_the_key` in `crates/cli/tests/admin.rs`.
