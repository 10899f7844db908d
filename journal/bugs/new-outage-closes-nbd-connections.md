# An outage of the grid closed live NBD connections

**Found by.** A model tester.

**Symptom.** Two TCP connections each sent a write every 0.3 s while the servers paused for 8 s. Both were closed, and every
write failed. The fix of [bug 45](45-nbd-delayed-write.md) caused it.

**Cause.** A write waits for the acknowledgement of a byte of output, and only four bytes of the next reply can be sent early.
Without replies, the fifth write had nothing to wait for, and its 4 s timeout ran anyway.

**Fix.** The timeout runs only while output is unacknowledged, and starts again with each acknowledged byte. The write waits for
the first reply after the outage.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `delayed_writes::outage_closes_no_live_connection` in `truckee-nbd`. It fails without the fix.
