# 398. A roster change made the first `snapshot create` indeterminate

**Found by** the managed simulation, in seeds 3100100178 and 3100100705.

**Symptom.** With at most two faulty servers, the creation was indeterminate, because three or four healthy servers answered that they were syncing.

**Cause.** The product, and not the fault budget. A server syncs the catalog at its first vote, and the request waits for that attempt. A newer roster ended the attempt without a result,
so the server refused at once. The manager had its quorum, and does not ask a refusing server again then. The seeds drain servers during the grid's first snapshot.

**Fix.** The attempt starts its round again with the new roster, within its 3 s, as the other rounds of the catalog do. It keeps no answer from the old round, so the sync rule is unchanged.

**Cost.** None.

**Tests.** `new_roster_during_a_sync_causes_no_refusal`, and `catalog_sync_continues_with_a_new_roster` with both seeds.
