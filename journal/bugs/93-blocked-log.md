# A blocked log stopped a mount or a server

**Found by.** A model tester.

**Symptom.** With the mount's terminal stopped by Ctrl-S, one log line blocked reads of unrelated files.

**Cause.** The thread that served a request wrote the line itself.

**Fix.** A service's lines go through a bounded channel to one thread. The caller waits until its line is written, but only within a budget:
500 ms, which refills at 1% of the elapsed time.

**Rejected.** `tracing-appender` has such a queue without the wait. A program could then get `EIO` before the log names its unsaved data,
and an abort would lose the last lines. With a full queue, its guard also prints to standard output at the exit, which blocks on the same terminal.
`O_NONBLOCK` on standard error would change the shell's descriptor too, and does nothing for a file.

**Cost.** One thread, and two context switches for each line.

**Test.** `server_answers_while_its_log_is_blocked_and_then_counts_the_dropped_lines`.
