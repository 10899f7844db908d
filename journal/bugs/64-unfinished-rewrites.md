# An unfinished rewrite destroyed the saved version

**Found by.** The model testers `known` and `studio`.

**Symptom.** The saved version was replaced by a prefix or by nothing when the saving program was killed, closed a duplicate of
its descriptor, or started a child outside the mount's PID namespace.

**Cause.** Linux sends the same `FLUSH` for all of these as for the last `close`, and each `FLUSH` by a process that takes part
ended the rewrite.

**Fix.** The saved version stays in place where the mount can see a kill, and otherwise goes to the trash.
- If `/proc/TID/status` shows that the closing thread has no memory left, the mount reads its exit status from `/proc/TID/stat`. After a signal the
  rewrite goes to the recovery directory, unless the file was empty. A `close` at an exit does not count as having reported a drop, so a following `mv` fails.
- Without `CAP_SYS_PTRACE` that status is 0 for other users. But the thread's `PF_SIGNALED` flag is visible, and a signal from `kill` stays in `ShdPnd`.
- A `close` that may not be the end copies the stored version to the trash before it commits: one before the first write, one from outside the PID
  namespace, and one of a hidden crash. Any other `close` pins that version, and copies it unless `RELEASE` follows within 0.1 s.

**What failed.** Keeping the version in place in the other cases is impossible while a `close` acknowledges. "Write, close a duplicate, crash of the mount"
and "write, close the last descriptor, crash of the mount" send the same requests, since `RELEASE` follows only after `close` has returned. The first needs the old
contents and the second the new ones. Outside the PID namespace an `open` names no caller, so a child's `close` before the first write likewise equals that of `: > file`.
An earlier release looked for duplicates among the caller's descriptors (see `mount-atomic-writes.md`), which made a successful `close` acknowledge nothing.

A first version dropped the rewrite when any writer was killed, which failed a living parent's log. The opener now decides.
A tester found three faults in the first copies. The release of a redirection cancelled a large one. Repeated killed saves purged the only complete version.
And `trash restore` of a tree took copies for removed entries, so their records now carry a flag.

A commit now [waits for its copy and fails with it](new-killed-lock-holder-publishes-rewrite.md). Only a copy that follows the commit is still lost if the mount crashes or the servers are full.
[Saves in steps and visible duplicates](new-saves-in-steps.md) get a copy before the commit too.

**Cost.** A shell's `> file` over a file with data, and every overwrite from outside the PID namespace, first downloads and uploads the old version.
Up to three copies of a file stay in the trash for each mount. Every other overwrite sends a pin and its release, and waits for neither.
A log that a program has opened with `O_TRUNC` and never synced goes to the recovery directory when a signal ends the program.

**Test.** `exits` in `crates/cli/tests/mount`, with expected failures for a kill outside the PID namespace and for a hidden crash, and `unfinished_rewrites` in `crates/mount/tests/simulated`.
