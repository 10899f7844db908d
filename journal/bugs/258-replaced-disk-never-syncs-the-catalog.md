# 258: A replaced or copied disk never synced the catalog by itself

**Found by** a model tester, in the fix of [bug 114](114-new-and-old-disks-vote-on-the-catalog.md).

**Symptom.** Four disks had been replaced and rebuilt, one at a time. When two racks failed later, `snapshot list` and `create` exited with 4.

**Cause.** Only a request about the catalog started a sync. Unsynced servers accumulated, and the outage left too few synced peers.

**Fix.** Once the grid has a catalog, an unsynced server tries after 10 s, and then with a backoff of up to 160 s.

**Cost.** Each attempt asks every server.

**Left.** A grid that has never had a snapshot still syncs only on request, so that a new grid does not connect all pairs of servers. Its first snapshot can fail in such an outage.

**Test.** `copied_disks_sync_the_catalog_before_an_outage_needs_them`.
