# A holder's own writes made its lease expire

**Found by** a model tester.

**Symptom.** A mount on a 20 Mbit/s uplink held a lock and saved eight other files of 3 MiB. After 12 s another mount got the lock.

**Cause.** Renewals shared one ordered connection with inline proposals of up to 2.5 MiB for each share.

**Fix.** A renewal that has waited 250 ms for the client's link is repeated on a third connection, which carries nothing else.

**What failed.** The upload window alone does not suffice: one inline proposal takes 21 s at 10 Mbit/s.

**Cost.** One more connection to each server, only for a lease holder whose link is full.

**Test.** `slow_links::lease_outlasts_the_writes_that_fill_its_holders_uplink`.
