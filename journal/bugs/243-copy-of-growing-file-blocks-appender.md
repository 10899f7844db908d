# A copy of a growing file blocks its local writer (open)

**Found by.** A model tester of the mount's latest fixes. Rank 2.

**Symptom.** On one mount, `shutil.copyfile` or `cp` of a file that a local process is extending blocks both for 35 s. Concurrent `stat` and `truncate` calls block or get `ESTALE`.

**Cause.** The first page read holds its page lock while `verify_page_size` probes the size. The writer waits for that page, and so does every probe, in `invalidate_inode_pages2_range`. Why the later probes invalidate too is not established.

**Options.** Skip the verification if local writes explain the size, as `needs_probe` does, or fail the read early so that Linux repeats it. Neither was tried.

**Test.** None. The simulated kernel has no page locks.
