# 313. A mount's appends made other clients' appends fail

**Found by** a model tester of the mount's fixes, as a regression from the fix of bug 138.

**Symptom.** Beside one mount that appended records of 300 bytes without pauses, 8 of 9 appends in Python raised `LockedError`; none of 123 did before. A mount with a `--busy-timeout` under 1 s got `EBUSY`.

**Cause.** Each append of 256 bytes takes the exclusive lease. A library write polled for a gap for 0.5 s, and never joined the queue. A mount joined it only after 1 s, and its busy timeout ended the polls first.

**Fix.** `File::commit` repeats a refused unconditional append under the lease, for which it queues, if the holder has no locked range. The mount keeps its own wait, which a signal can end. That now lasts 15 s for such a holder in the polls too.

**Options.** Queueing every write would delay the `Leased` of each write to a file that is open on a mount or exported through NBD. [374](374-append-queues-behind-a-python-lock.md) has since told appends from other leases.

**Cost.** Such an append takes over 0.5 s. A lock of Python or the library has no ranges, so an append that it refuses fails after the client's timeout instead of 0.5 s.

**Test.** `library_appends_beside_a_mount_that_keeps_appending` and `append_without_a_busy_timeout_waits_for_a_holder_without_a_lock`.
