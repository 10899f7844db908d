# `: > file` succeeded on full servers and changed nothing

**Found by.** A model's review of the [trash copy](new-killed-lock-holder-publishes-rewrite.md), which had introduced it.

**Symptom.** The shell reported success, and the file kept its contents.

**Cause.** The copy did not fit, so the `close` dropped the truncation with `ENOSPC`. A shell ignores the result of a `close`.

**Fix.** That `close` leaves the rewrite unfinished. A write then fails and drops it, so `command > file` reports the error and keeps the old version. If the last `close` or the release comes first,
the truncation commits without a copy, unless the mount has seen a kill.

**What failed.** A first version took any end of the rewrite for the last `close`, and emptied the file in `command > f 2> f`. Committing at the first `close` was rejected, because `command > file` would lose the old version.

**Cost.** For a caller whose descriptors the mount cannot see, the commit follows the last `close`. A redirected command that writes nothing empties the file without a copy,
outside the PID namespace even if it is killed.

**Test.** `capacity::redirection_empties_a_file_whose_copy_does_not_fit` in `crates/cli/tests/mount`, and `rewrite_ends` in `crates/mount/tests/simulated`.
There, `redirected_command_without_output_keeps_the_old_version_on_full_servers` is an expected failure.
