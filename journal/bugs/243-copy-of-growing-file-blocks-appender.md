# A copy of a growing file blocked its local writer

**Found by.** A model tester of the mount's latest fixes. Rank 2.

**Symptom.** On one mount, `shutil.copyfile` or `cp` of a file that a local process was extending blocked both for 35 s. Concurrent `stat` and `truncate` calls blocked or got `ESTALE`.

**Cause.** The first page read holds its page locks while `verify_page_size` probes the size. A local write or truncation waits for those pages. Until it returns, Linux 7.3 adopts no reply: the kernel kept 1,000 bytes through 22 probes that each got 1,020, and each of them then waited for the pages too.
The read probed at all because the last 16 sizes differed, although only local writes had changed them.

**Fix.** The kernel's size counts as current if `KernelSize` has it exactly, or a write in progress sets it. An `open` records that, so a file that only this mount changes needs no probe.
If another client has changed it too, the read gives up after 50 ms for a readahead and after 1 s for one page. That lets the write return, and Linux repeats a failed readahead.

**Options.** A wrong guess was that the probes differed in their modification time. Their replies were identical. A probe that only reads the size does not help, since it waits for the pages as well.
The shorter wait for a readahead was meant to speed up the case below, and did not.

**What remains.** A copy of a file that a local and a remote process both append to without pauses needs a probe, which Linux rarely adopts. In 15 s, two copiers made 43 copies, of which two failed with `ESTALE`. Calls took up to 4 s, and the local appender made 78 appends. 60109dce hung in that case too.
Two fixes were weighed, and neither was built. A notification raises the size during a write, but it stores a byte into whichever page is cached by then, which can be another version's without a lease. Holding the inode's lock from the failed readahead to the repeated read would let a probe through, but the mount cannot know that a read follows. The error is no wrong answer; [318](318-copy-of-shared-log-ends-in-a-record.md) was one.

**Test.** `copy_of_a_file_that_a_local_process_resizes_needs_no_probe`, on a real mount. Expected failure: `page_read_succeeds_during_an_append_to_a_log_that_another_machine_has_extended`.
