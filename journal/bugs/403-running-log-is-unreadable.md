# 403. The log of a running job gave `ESTALE`

**Found by** a model reviewer and a model tester of the fixes, as a regression from the fix of [bug 345](345-smb-download-beside-local-save.md).

**Symptom.** A job had emptied the log of its previous run. Until it closed the file, reads failed through SMB, `/dev/stdin`, `/proc/PID/fd`, a bind mount of the file and an overlay.

**Cause.** An `open` that follows two status requests counted as the reopening by `smbd`, whose reads fail during an unfinished rewrite. Those paths send such requests too.

**Fix.** That refusal is withdrawn. Every descriptor sees another process's unfinished rewrite, as on a local disk.

**Options.** A first fix refused only if the thread had looked the file up, as `smbd` does. It repaired `/dev/stdin` and bind mounts, but SMB clients and overlays still failed for as long as the job ran, and it was one more guess about the caller.
Failing only the read that ends at the shown size would still fail an SMB client, and would pass half of a save to one that reads further. The opener's name is no evidence that the mount may use.

**Cost.** An SMB download that opens during a save on the same gateway gets a part of it again, which is bug 345.

**Tests.** `running_log_is_readable_through_dev_stdin` and `running_log_is_readable_through_a_reopened_descriptor`.
