# 403. The log of a running job gave `ESTALE` (narrowed)

**Found by** a model reviewer and a model tester of the fixes, as a regression from the fix of [bug 345](345-smb-download-beside-local-save.md).

**Symptom.** A job had emptied the log of its previous run. Until it closed the file, reads failed through SMB, `/dev/stdin`, `/proc/PID/fd`, a bind mount of the file and an overlay.

**Cause.** An `open` that follows two status requests counted as the reopening by `smbd`, whose reads fail during an unfinished rewrite. Those paths send such requests too.

**Fix.** That refusal also needs the first of those requests to follow the thread's lookup of the file, as it does for `smbd`. `/dev/stdin`, `/proc/PID/fd` and a bind mount have no lookup.

**What remains.** An SMB client, an overlay and a program that reopens its own `O_PATH` descriptor still fail, until the job calls `fsync` or `close`. Their requests equal those of a download beside a save, whose success would be a wrong answer.

**Options.** Failing only the read that ends at the shown size would still fail an SMB client, and would pass half of a save to one that reads further. The opener's name is no evidence that the mount may use.

**Cost.** A reader without a lookup sees an unfinished rewrite again, as one that opens by path does.

**Test.** `running_log_is_readable_through_dev_stdin`. Expected failure: `running_log_is_readable_through_a_reopened_descriptor`.
