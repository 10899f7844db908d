# Ctrl-C on a pipeline into `put` could commit a prefix

**Found by.** The model tester `connectors`.

**Symptom.** The signal killed the producer, so `put` saw the end of its input. In a few of 100 trials it exited with 130
after replacing the file with what it had read.

**Cause.** The command was polled before the signal, and a queued commit outlives its future. A handler also runs on any
thread at any later time, so even the right order of polling leaves a window.

**Fix.** Commands block SIGINT, SIGTERM and SIGHUP before their first thread, and read them from a `signalfd` before each
poll of the command. An upload yields once after its input ends, so every signal that was sent before then cancels it before
the commit.

**What failed.** A flag that the handler sets was rejected: after SIGCONT, one thread can read the end of the input while
another has taken the signal and not yet run the handler. A producer that dies without a signal to `put` cannot be told from
one that has finished.

**Cost.** One system call for each poll of a command's main future.

**Test.** `input_that_ends_with_a_signal_commits_nothing` in `crates/cli/tests/command_results.rs`.
