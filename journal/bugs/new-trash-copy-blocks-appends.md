# A long trash copy fails other machines' appends

**Found by.** A model's review. It is still open.

**Symptom.** While `: > big.log` copies the old version, an append on another machine fails with `EBUSY` after `--busy-timeout`. No acknowledged data is lost.

**Cause.** The `open` takes the exclusive lease. Only the `close` shows that a copy is needed, and the commit waits for that.

**What failed.** Three designs were rejected and not built. A copy after the commit [loses the old version](new-killed-lock-holder-publishes-rewrite.md) in a crash. Releasing the lease during the copy lets the
truncation fail in a `close`, whose result a shell ignores. A copy before the lease would have to precede every overwrite. `truncate`, as a command or a call, holds no lease during a copy, unless the mount cannot see the command's descriptors.

**Test.** `rewrite_ends::remote_append_succeeds_during_the_slow_copy_of_a_redirection` in `crates/mount/tests/simulated` is an expected failure.
