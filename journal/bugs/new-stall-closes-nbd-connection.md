# A stall of an NBD export closed a live connection

**Found by** a review, after `rival_writer_makes_fio_fail_and_keeps_the_last_version` had failed once under load, on a disk that may have been full.

**Symptom.** The export stalls for over 4 s while a write waits for its [proof](45-nbd-delayed-write.md). It then closes that connection as silent.

**Cause.** The client's silence was measured by the clock. It included the time in which the export had not yet sent the byte to acknowledge.

**Fix.** Silence counts only while the export polls the socket, and at most 100 ms for each poll.

**What failed.** We could not repeat the failure of `fio`, so its cause is unknown. `fio` passed 160 s of short pauses, and 400 s of pauses of 4 to 7.5 s
of the export or all servers, beside refused writers. A full disk fails it too. The test now prints the output of `fio` and of the export.

That test later failed at its last assertion. A write had met the breaker's lease, and the limit of one log line a second appears to have hidden the conflict that followed.
The export now always logs its first conflict.

**Cost.** None.

**Test.** `delayed_writes::stall_of_the_export_closes_no_live_connection`.
