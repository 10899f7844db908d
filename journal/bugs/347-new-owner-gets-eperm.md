# 347. A new owner gets `EPERM` through a descriptor from before the `chown` (open)

**Found by** a model tester, as a lead: `futimens` failed after another machine's `chown`.

**Symptom.** A user has a file open, and another machine makes that user its owner. `fchmod`, and `futimens` with explicit times, fail with `EPERM` until an `fstat`. On ext4 they succeed. A former owner gets `EPERM` on both.

**Cause.** With `default_permissions`, `fuse_do_setattr` calls `setattr_prepare` on the cached owner without refreshing it. No request reaches the mount.

**Why it stays.** Without that option the mount would have to decide, and a request has neither the caller's capabilities nor its supplementary groups. The mount also learns of no `chown` while a descriptor is idle. Nothing is changed by the refused call.
A notification would not help either: it only marks the attributes as outdated, and that function does not look at the mark.

**Expected failure.** `new_owner_sets_the_times_through_an_open_descriptor`.
