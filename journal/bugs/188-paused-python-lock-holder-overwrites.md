# 188. A paused Python lock holder overwrites the next holder

**Found by** a model tester of the connectors.

**Symptom.** A process that was stopped for 15 s under a lock then replaced the next holder's save, with no error: by `replace`, by `write_bytes` after the other's save by rename, and by `write` under a shared lock.

**Cause.** Only a commit to the locked file itself, under an exclusive lock, checked the lock. A rename, a removal, and a write of any other file checked nothing.

**Fix.** Every commit, rename, removal, `mkdir` and deletion of versions calls `LockTable::verify_locks`, which renews each lock of the client. The change then carries the earliest expiry of those leases, so servers refuse it if the process pauses after the check. The mount uses the same `Expiry::from_leases`. A new file is exempt, so a program can save a copy.

**Options.** Checking only the calling thread's locks would miss a worker that writes another file for the holder. Checking all clients of the process would stop a second client that has broken the lock on purpose. An expired change is not repeated automatically, as a mount's is: it raises `ConflictError`, and nothing is written.

**Cost.** One more round trip for each change while the client locks another file or holds a shared lock. One thread's lost lock stops the client's other threads until it is released.

**Tests.** `test_locks.py`: `test_lost_lock_refuses_changes_of_any_file`. `test_interfaces.py`: `test_save_after_a_lost_lock_is_refused`.
