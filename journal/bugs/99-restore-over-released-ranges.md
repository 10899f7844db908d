# After a failed catch-up and a restore, a share lacked blocks that it claimed

**Found by** a model tester of the store.

**Symptom.** A full server failed to catch up, and the file was then restored to an earlier version. The share reported the new version as stored without its blocks. Four such events on two servers each destroyed the file, while `check` and `status` succeeded.

**Cause.** A catch-up that is short of space frees the superseded ranges, and keeps their hashes. The next copy skips every subtree whose hash matches, and a restore makes them match again.

**Fix.** The share logs the ranges in its [damage record](../damage-record.md) before it frees them. A copy searches the tiles of each matching subtree in those ranges, and fetches what has only a hash.
If a late proposal is applied over them instead, they count as damage until a scan has found them intact.

**Cost.** One control record for each release. Below feature level 1 the record cannot be stored, so a share frees nothing there, and a catch-up needs room for both versions.
A share that release 0.3.0 has left in this state has no record; scrubbing or `check --verify` finds it.

**Test.** `share_refetches_released_ranges_that_a_restore_brings_back`, with and without a restart.
