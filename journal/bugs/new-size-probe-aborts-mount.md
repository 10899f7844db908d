# A size probe aborted the mount

**Found by.** A model tester, whose mounts died while it recorded histories.

**Symptom.** Two mounts took turns at `flock` and `ftruncate` on a healthy grid. Within seconds one ended with `SIGABRT` and no message,
and its buffered data had no recovery copy. No release had the bug: commit b31536a, the fix of [bug 62](62-lock-keeps-stale-size.md), added it.

**Cause.** The probe's thread closes its descriptors, and then sent its result over a channel. To wake a worker that is parked in the
I/O driver, Tokio writes to an eventfd, and panics if that fails. Dropping the unused sender of an inode guard did the same.

**Fix.** An ordinary thread starts the one without descriptors, joins it, and only then drops the probe and sends the result.

**What failed.** The tests missed it because their profile unwinds, so the panic ended only the probe's thread. The release profile aborts.
Reproduction scripts therefore have to run on a release build too.

**Cost.** A second thread for each probe.

**Test.** `probe_wakes_tasks_from_a_thread_with_descriptors` in `crates/mount/src/fuse/size_probe.rs`. It failed with `EBADF` before the fix.
