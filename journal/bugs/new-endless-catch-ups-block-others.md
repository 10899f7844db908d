# Three endless catch-ups blocked a server's other large ones

**Found by.** A model developer, from the code.

**Symptom.** While three files were rewritten faster than a server could copy them, its share of an idle file stayed behind.

**Cause.** A share kept one of the three permits for large copies until it was current.

**Fix.** After eight passes it queues for the permit again, and keeps its raised rate.

**What failed.** Taking turns after each pass [lets no share finish](../catch-up-under-load.md).

**Cost.** A share that needs over eight passes waits for the others, and has more to copy then.

**Test.** `endless_catch_ups_do_not_block_that_of_an_idle_file` in `endless_copies.rs` of the manager's scenarios.
