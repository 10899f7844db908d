# 341. A revocation by name left an unlisted manager's files unreadable (partly fixed)

**Found by** a model tester of the operator's tools, as a cost of the fix of [bug 176](176-false-revocation-after-restore.md).

**Symptom.** A restored list had `ops` as a client, and that name had since gone to a manager. `credential revoke ops` exited with 0, and the files that the manager had moved were unreadable.

**Cause.** The name's keys in the other roles were revoked without the re-signing that a manager's key needs.

**Fix.** A name can be issued again only after a revocation. So if the listed key is already revoked, the name's manager key gets a manager's whole revocation.

**What remains.** The restored directory can itself issue an unlisted manager's name to a client. To tell that from any other client's revocation takes a scan of every file, for each artist who leaves. `status` reports such files, and a revocation by key restores them.

**Cost.** Repeating a revocation scans the grid.

**Tests.** `files_of_a_revoked_clients_unlisted_successor_stay_readable`, and the expected failure `files_of_an_unlisted_manager_with_a_valid_clients_name_stay_readable`.
