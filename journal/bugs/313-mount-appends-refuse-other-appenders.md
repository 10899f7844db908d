# 313. A mount's appends make other clients' appends fail (open)

**Found by** a model tester of the mount's fixes, as a regression from the fix of bug 138. No fix has been tried yet.

**Symptom.** Beside one mount that appends records of 300 bytes without pauses, 8 of 9 appends in Python raise `LockedError`; none of 123 did before. A mount with a `--busy-timeout` under 1 s gets `EBUSY`. The fix stays, because the old bug damaged records without an error.

**Cause.** Each append of 256 bytes now takes the exclusive lease. A library write polls for a gap for 0.5 s, and never joins the queue.

**Next to try.** Let an append wait in the queue if the holder has no lock.

**Expected failure.** `library_appends_beside_a_mount_that_keeps_appending`.
