# Four kinds of killed save were committed

**Found by.** Two model testers, of the mount's write path and of a studio's programs.

**Symptom.** A kill inside `open(O_TRUNC)` emptied the file. A kill inside `fork`, over an empty file, or after 1,024 threads had written left it half written.

**Cause.** Linux can fail an `open` after the mount's reply, and then sends a release with no flush, which ended the rewrite. A killed `fork` closes the child's descriptors in a thread that still has its memory, which counted as a call. Empty files were exempt on purpose. Threads counted toward the limit past which every process is a writer.

**Fix.** A release without any flush drops an `O_TRUNC` that has no data. A `close` by a thread with a pending `SIGKILL` counts as killed. The exemption is gone. Only processes count toward the limit.

**Options.** Dropping every rewrite that had no flush would lose the saves through io_uring's direct descriptors. Those lose only a bare truncation now, and the log says so. A `fork` that fails at `pids.max` sends the same request as the `close` of a duplicate, and still commits.

**Cost.** A program that is killed while it logs to an existing empty file, which it has opened with `O_TRUNC` and never synced, leaves its output in the recovery directory.

**Test.** `open_that_fails_after_the_reply_keeps_the_old_contents`, `killed_save_leaves_an_empty_file_empty` and `child_does_not_publish_the_rewrite_of_many_threads`. The kill inside `fork` has no test in the suite, because nothing can hold a thread at that point.
