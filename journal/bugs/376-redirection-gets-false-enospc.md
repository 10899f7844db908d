# 376. A redirection got a false `ENOSPC`

**Found by** a model reviewer, and a model tester of the fixes of reads and Python, as a regression from the fix of bug 150.

**Symptom.** With two of ten servers full and two restarting, `seq 3 > f` failed with "No space left on device" for 5 s. One liar could do that beside three slow servers.

**Cause.** A server that had not answered counted as full.

**Fix.** Only the servers that report too little space count.

**Cost.** During an outage the error can again reach only the `close`.

**Test.** `stopped_servers_do_not_count_as_full`.
