# Two shared holders block each other's writes until the deadline

**Found by** seed 75000967 of the plain simulation.

**Symptom.** On four racks, where W is 9, two clients each start a write and take a shared lease at the same time. After 19 s both writes fail as
unavailable, not as leased. No data is wrong. The seed failed once during the lease fixes. At cfce7ae and later it passes, but its log still shows these errors.

**Cause.** Eight shares promise each writer's ballot, and two refuse it because the rival's lease arrived first. The writer repeats the request only to
those two. Up to f refusals may be lies, so it cannot report the lease, and it extends its deadline once in case the holder is dead. Both holders are
alive and renew until their own writes end.

The simulation accepts this error while the rival is still a holder (`is_refused_for_lease`). The failing run was not traced. It was reported as a killed
client's lease, but in the passing run the only kill comes 83 ms after the last error. A slightly earlier release or kill would probably fail that check.

**Fix.** None.

**What failed.** Nothing was tried.

**Cost.** None.

**Test.** None, because the seed passes. `truckee-simulate --first 75000967 --log info` shows the errors.
