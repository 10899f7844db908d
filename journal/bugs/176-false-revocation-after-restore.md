# A revocation succeeded while a credential of that name worked

**Found by:** a model tester of backups.

**Symptom:** A grid directory from a backup lacked a credential with `--read-history`. The operator issued the name again, as the error advised, and revoked it. The original still worked.

**Cause:** A key derives from the name and the role, and the second `issue` had another role. `revoke` ended only the listed key.

**Fix:** A revocation by name ends that name's current key in all three roles, in one roster. It refuses if a running manager has the name and is not the listed credential.

**Considered:** Re-signing placements for the unlisted manager's key. That is a scan of the whole grid in every client's revocation. If such a manager had stopped, `status` reports its files, and a revocation by key restores them.

**Cost:** One probe, and three of the roster's 32,768 revoked keys in place of one.

**Test:** `revocation_by_name_ends_an_unlisted_credential_of_another_role` in `crates/cli/tests/admin.rs`.
