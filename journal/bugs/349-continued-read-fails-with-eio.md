# 349. A 1 MiB read gave `EIO` after another machine's edit

**Found by** a model tester of the core.

**Symptom.** `dd bs=1M` stopped with `EIO` and no fault. Its previous read had run under the mount's lease, which had since ended.

**Cause.** A request that may continue a large read compares its version with the latest. Under a lease it pins none, so the servers had dropped it.

**Fix.** A dropped version counts as changed, so the request gets the `EINTR` that it gets after any gap, and its repetition the latest version.

**Options.** Pinning every such read when the lease ends would still leave a pin that is late or lost.

**Cost.** `EINTR` also if the edit left the returned bytes alone.

**Test.** `read_continues_after_its_unpinned_version_is_dropped`.
