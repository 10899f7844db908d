# 122: An existing snapshot was reported as deleted

**Found by** model testers of recorded histories and of administration.

| Symptom | Cause | Fix |
|---|---|---|
| `--snapshot NAME` failed if the name had been used before, and a lagging server answered first | The name's serial came from one server's catalog | That serial is provisional until the first file's round has delivered the current catalog |
| After an interrupted revocation of the manager that had signed the catalog, `snapshot list` was empty | A client discards that catalog, and took its own empty one for the answer | `revoke` signs the catalog again before it changes the roster. If that has failed, the listing fails while over two servers hold a newer catalog with a revoked signer, and names the remedy |
| In that state `status` said "Yes", although new clients could not write | It counted only files | It answers "No" and names the remedy, on the condition under which a manager signs the catalog again |

**Rejected.** Asking all servers for the name would make each node of a render farm connect to the whole grid.

**Cost.** One more read of the first file, if the name has changed. A liar that has a revoked manager's key can make `status` answer "No".

**Tests.** `reused_name_opens_the_new_snapshot_although_lagging_servers_answer_first`, `catalog_that_is_signed_again_before_a_revocation_stays_readable`, `catalog_of_a_revoked_manager_is_unavailable_and_not_empty`
and `status_answers_no_while_the_catalog_of_a_revoked_manager_blocks_writes`.
