# A read under a lock file used another process's old pages

**Found by** the 100-seed run of `large_files`, in 28 seeds. The four seeds of the test suite pass, and 27b0c367 fails too. It was not tried on a real kernel.

**Symptom.** A process takes a lock file, and reads a record through the page cache of a descriptor that it opened earlier. It gets a record that another machine has long replaced.

**Cause.** The lock left the stale pages in place if the process's descriptor had sent no page read and another process might be copying them. That protected the copy. But a descriptor
that finds its pages cached sends no request, so it cannot be told from an idle one.

| Option | Wrong result |
|---|---|
| Leave the pages | A stale read under a lock, and so a lost update. No local file system does that |
| Drop them (chosen) | The other process's `sendfile` copy can mix versions, as on ext4 after a save in place |

The eight failing seeds that were replayed pass. The test that required the first option now requires the second.
