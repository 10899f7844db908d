# 238: A scheduled snapshot was created in a partition, and a later save replaced its bytes

**Found by** a model tester of the fix of [bug 115](115-partition-leaves-files-out-of-a-snapshot.md).

**Symptom.** A manager's snapshot was listed while a file's servers were cut off, and a save ten seconds later was in it. The same change deleted the oldest good snapshot.

**Cause.** That fix changed only a command's exit code. The schedule has no caller, so it logged a warning.

**Fix.** The schedule proposes no snapshot unless the servers that have not promised are a tolerable absence. It retries, and the snapshot stays due.

**Left.** A partition that begins between the promises and the delivery still gives only the warning.

**Cost.** Five dead servers in different racks stop the schedule until they return or are marked lost.

**Test.** `scheduled_snapshot_waits_for_a_files_servers`.
