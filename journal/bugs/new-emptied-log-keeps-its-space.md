# An emptied log kept its space while its program ran

**Found by** the model tester `retest`.

**Symptom.** A logger called `ftruncate(0)` and `fsync` on a log of 128 MiB. The space stayed in use, and its `SIGTERM` copied the old log to the trash.

**Cause.** Each descriptor's first rewrite pinned the old version until the release, in case it was the first step of a save.

**Fix.** An `ftruncate` through a descriptor that was opened with `O_APPEND` takes no such pin. `O_TRUNC` still does.

**What failed.** Nothing was tried and undone.

**Cost.** A save that opens with `O_APPEND`, calls `ftruncate(0)` and is killed after a write or `fsync` leaves no trash copy.

**Test.** `rewrite_ends::synced_ftruncate_with_o_append_does_not_pin_the_old_version`.
