# 271. An oversized save leaves the local disk full

**Found by** a model tester of the connectors.

**Symptom.** After a `cp` that exceeded the local disk had failed, a recovery directory kept all of that disk. The log did not name it, `recover` refused it, and later unsaved data was lost.

**Cause.** The fix of bug 148 links the spill file into the directory before it writes `changes`, and nothing was removed after an error.

**Fix.** After an error the directory is removed if it is empty, or has only a rewrite whose spill has failed. Any other stays, and the log names it.

**Options.** Removing it after every error would delete the spilled part of a save that a stop has interrupted. Reserving space for `changes` would make the start of the failed save recoverable, but would still leave the disk full.

**Cost.** The start of a rewrite that exceeds the disk is not kept.

**Tests.** In `mount/stops.rs`: `save_that_exceeds_the_local_disk_leaves_its_space_free` and `stop_on_a_full_local_disk_keeps_and_names_the_spilled_part`.
