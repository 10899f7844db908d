# A credential that was issued after the backup could be revoked only by its key

**Found by.** The model tester `admitted`, as a part of [bug 11](11-false-revocations.md).

**Symptom.** After the grid's directory was restored, `credential revoke ana` left ana's newer credential valid. Only ana had its key.

**Cause.** Keys were random, and only the directory's list recorded them.

**Fix.** `credential issue` derives the key from the authority key, the role, the name and a counter: the lowest whose key the roster does not revoke. If the listed
credential is already revoked, `revoke` also revokes that next key. Issuing an unlisted name lists its key again.

**What failed.** Servers could record the credentials that they admit, but would miss an unused one. Revoking an unlisted name at once would report success for a typing error.

**Cost.** Each repeated `revoke` adds a key to the roster, and checks for a running manager again. `issue` asks the servers for a newer roster,
for up to 1 s. If none answers, a restored directory can issue a key that is already revoked. Credentials of earlier releases keep their random keys.

**Test.** `credentials_that_were_issued_after_the_backup_are_revoked_by_name` in `crates/cli/tests/admin.rs`.
