# 114: New, wiped and rolled-back servers voted on the catalog

**Found by** a model tester of the admitted limits.

**Symptom.** An acknowledged snapshot disappeared after twenty servers were added to ten that were unreachable, or after four had been restored from backups. Added servers that had not started blocked `snapshot list`.

**Cause.** Every server always voted, and every server of the roster counted in a listing.

**Fix.** Such a server refuses with `Syncing` until it has adopted the catalog and the votes of enough others. A listing also accepts servers in enough racks. [The catalog's quorums](../catalog-quorums.md) has the rules and the options.

**Cost.** The first request about the catalog makes each unsynced server ask every other one. A grid's first snapshot needs all but a tolerable absence of its servers.
A restored server stays out while too few synced ones run.

**Tests.** The scenarios in `snapshots/voters.rs`, and the model's `any_number_of_detected_rollbacks_loses_no_snapshot_if_each_server_syncs`.
