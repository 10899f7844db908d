# An aborted mount never exited

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** After a panic, a failed allocation or SIGQUIT while a write waited, the mount and its callers hung, and SIGKILL ended neither.

**Cause.** For a signal that can dump core, Linux first waits for all threads, even with `RLIMIT_CORE` 0. A probing thread waited for a request that no stopped thread would answer, and the watchdog waited for a thread that had not exited.

**Fix.** A handler of those signals makes the process non-dumpable, and restores the previous action. Linux then skips the wait, and the process ends as after SIGKILL, with its own signal.

**Options.** The first version cleared the flag at the start, in one call. That also hides `/proc/PID/io` and excludes debuggers and profilers of the same user. Waking the watchdog from the handler would keep the dump, but needs Linux 6.9, and a dump has every key.

**Cost.** A mount writes no core dump.

**Test.** `abort_releases_a_waiting_caller`.
