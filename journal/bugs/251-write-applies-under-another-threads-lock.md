# 251. A Python write applied under another thread's lock

**Found by** a model tester of the connectors, in the fix of [bug 206](206-four-suspicions-in-the-connectors.md).

**Symptom.** While one thread wrote in a loop, the file changed under another thread's lock in 39 of 40 rounds. Another thread could also rename the locked file, or rename a file over it.

**Cause.** A commit checked the other threads' locks once, and a lock did not wait for commits that had passed the check. Servers admit those, since the lease belongs to the client. Renames had no check.

**Fix.** A change registers before its check. A lock registers its holder first, then waits for the other threads' changes of that file and of any directory, and only then asks for the lease.
A rename looks up both names if another thread has an exclusive lock.

**Options.** One reader-writer lock for the client is shorter, but each lock would then stall the changes of all files behind the slowest one.

**Cost.** A thread's write gets `LockedError` while another thread is still waiting for the lock. That wait for running changes does not count toward `timeout`.

**Tests.** `test_lock_waits_for_the_write_of_another_thread` and `test_other_threads_change_a_locked_name_as_other_clients_do`.
