# Several followers of a growing file missed its last bytes

**Found by.** A model tester that tried the first fix of [127](127-late-resize-zeroes-pages.md).

**Symptom.** While another machine only appended, `fstat` failed, `sendfile` returned 0 below its size, and mappings raised `SIGBUS`. One follower was unaffected.

**Cause.** Each `fstat` extends the pages to the version of its own round, while another thread's round advances the base. The pages then counted as stale.

**Fix.** An `fstat` accepts pages that have at least its own version and size, and makes the kernel adopt their size. An extension that another has overtaken starts again from the newer pages.

**Options.** Extending the pages until they are current might never end beside a busy appender.

**Cost.** A page read can still collide twice with an older probe, and then fails.

**Test.** `concurrent_fstat_calls_follow_a_file_that_only_grows` runs the workload, but its schedule misses the race: it also passes without the fix. The tester's script on real mounts passes with it.
