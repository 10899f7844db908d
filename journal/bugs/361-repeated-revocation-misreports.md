# 361. A repeated revocation said that a revoked client was not

**Found by** a model tester of the fixes of rosters, as a regression from the fix of [bug 341](341-revocation-skips-unlisted-managers-files.md).

**Symptom.** With five servers down, a repeated `credential revoke` of a client exited with 1 and "The credential is not revoked".

**Cause.** That error concerned the name's manager key, whose revocation needs a scan of all servers.

**Fix.** The error says that the clients are revoked, and names the key that remains.

**Options.** A warning with exit code 0 would report success while an unlisted manager may still work, which is bug 176.

**Cost.** The repetition still takes 12 s, and fails in such an outage.

**Test.** `repeated_revocation_in_an_outage_says_that_the_client_is_revoked`.
