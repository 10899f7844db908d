# A restart did not end `admin trust-disks`

**Found by** a model tester of the operator's procedures.

**Symptom.** Four restored servers were trusted while no share could sync, and were restarted. With three servers that had missed a write, they then hid it.

**Cause.** The declaration also erased the rollback from the boot history, so the unsynced shares counted as merely restarted for good.

**Fix.** The declaration is only in memory. A share that has synced under it names the current boot, and needs no change of the history.

**Cost.** A server that restarts before its shares have synced needs the command again.

**Test.** `restart_ends_the_trust_in_old_disks`.
