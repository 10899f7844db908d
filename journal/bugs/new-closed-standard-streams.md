# A closed standard input emptied the target of `put`

**Found by.** A model tester that probed the commands' inputs.

**Symptom.** `truckee put - TARGET <&-` replaced the file with an empty version and exited with 0. The same mistake was on the other side: with `>&-`, `get`
and `read` succeeded without an output, and `put` and `alias remove` discarded the only copy of a capability.

**Cause.** Rust's runtime opens `/dev/null` on a closed standard descriptor before `main`.

**Fix.** A constructor, which runs before the runtime, records which of the two streams are closed. Uploads, downloads and the output of a capability's only copy
then fail. A socket stays on a closed descriptor 0, so that opening `/dev/stdin` fails too. Other commands still run, since a daemon may close its streams.

**What failed.** The runtime's `/dev/null` is open for reading and writing, unlike a shell's `</dev/null`. But Python's `DEVNULL` is too, so we rejected a test of the mode.
The first version left `admin init -` waiting on that socket; a model reviewer found it.

**Cost.** Four system calls at each start.

**Test.** `closed_standard_input_commits_nothing` and `closed_standard_output_fails_a_command_whose_result_it_would_discard` in `crates/cli/tests/command_results.rs`.
Both failed before the fix.
