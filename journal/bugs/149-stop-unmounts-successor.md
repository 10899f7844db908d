# Stopping a detached mount unmounted its successor

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** After a lazy unmount and a new mount at the same path, SIGTERM to the old process unmounted the new one. Later saves went to the local disk.

**Cause.** The mount unmounted by path whenever its own connection was alive.

**Fix.** It unmounts only if the path still has its own device number, which it reads without a request.

**Options.** `/proc/self/mountinfo` gives the same answer, but needs parsing. Linux has no unprivileged unmount by descriptor, so a replacement between the check and the call remains possible.

**Cost.** A mount that another one covers stays in the mount table after its stop.

**Test.** `stop_of_a_detached_mount_leaves_its_successor_mounted`.
