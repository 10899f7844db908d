# 356. `sys.exit(0)` in a thread discarded a file silently

**Found by** a model tester of the clients, as a lead.

**Symptom.** A thread that exited inside a file object's `with` block lost its changes, and the program printed nothing.

**Cause.** The report was another `SystemExit`, which `threading` ignores whatever its code.

**Fix.** Outside the main thread the report is a `TruckeeError`. As after any exception of a thread, the process's exit code is unchanged.

**Cost.** None.

**Test.** `test_exit_of_a_thread_prints_its_discarded_changes`.
