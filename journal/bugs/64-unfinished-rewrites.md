# An unfinished rewrite replaced the saved version (partly fixed)

**Found by.** The model testers `known` and `studio`.

**Symptom.** The saved version was replaced by a prefix or by nothing when the saving program was killed, closed a duplicate of
its descriptor, or started a child outside the mount's PID namespace.

**Cause.** Linux sends the same `FLUSH` for all of these as for the last `close`, and each `FLUSH` by a process that takes part
ended the rewrite.

**Fix.** For a killed program only. If `/proc/TID/status` shows that the closing thread has no memory left, the mount reads its
exit status from `/proc/TID/stat`. After a signal the rewrite goes to the recovery directory, unless the file was empty. A `close`
at any exit no longer counts as having reported a drop, so a following `mv` fails.

**What failed.** The other two cases stay open, and nothing was built for them. The requests of "write, close a duplicate, crash"
and "write, close the last descriptor, crash" are identical up to the crash, since `RELEASE` follows only after `close` has
returned. The first needs the old contents and the second the new ones, so no rule on requests serves both. An earlier release
looked for duplicates in the caller's descriptors (see `mount-atomic-writes.md`). Even with that, a successful `close` would
acknowledge nothing, and `server > log` would hide its log until the server ends. Outside the PID namespace an `open` names no
caller, so before the first write a child's `close` equals that of `: > file`. Keeping the replaced version in the trash needs a
copy of every overwritten file, because files cannot share segments.
A first version dropped the rewrite when any writer was killed, which failed a living parent's log. The opener now decides. A mount without
`CAP_SYS_PTRACE` reads an exit status of 0 for other users' programs, so their kills still publish the prefix.

**Cost.** A log that a program has opened with `O_TRUNC` and never synced goes to the recovery directory when a signal ends the
program.

**Test.** `exits::only_a_normal_exit_completes_a_rewrite` (processes). The two tests of `unfinished_rewrites.rs` are expected
failures. So is `exits::killed_save_of_another_user_keeps_the_old_contents`, for a mount without `CAP_SYS_PTRACE`.
