# A `stat` beside a local append failed page reads

**Found by.** A model tester that tried the first fix of [127](127-late-resize-zeroes-pages.md). No release had it.

**Symptom.** On one mount, readers of a growing log got `SIGBUS` or `ESTALE` within 200 appends.

**Cause.** A write in progress counted as a change of the kernel's size, so each lookup started a probe. That waited for a locked page, whose read waited for the probe.

**Fix.** A write raises the recorded size only when it ends. A reply with the size of a write in progress waits for that write, instead of probing. A page read waits only for a probe that changes the size, to one within the read.

**Options.** Replying with the kernel's smaller size would make `tail -f` report a truncation after it has read the new bytes.

**Cost.** A `stat` can wait up to 1 s for a synchronous write that extends the file.

**Test.** `copy_of_appended_bytes_succeeds_during_status_calls_on_one_mount`.
