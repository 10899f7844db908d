# A restart revived a lost lock

**Found by** the model tester `protocol`.

**Symptom.** A paused mount lost its lock to another, the servers restarted one at a time, and the first mount's next renewal succeeded. It then overwrote
the other's work. Moves and a pause of over a day had the same effect.

**Cause.** Revocations were only in memory, and a share without a record granted any renewal.

**Fix.** Each share durably keeps the highest ballots of two clients below its promised one, and moves carry them. A renewal's reply names the highest
ballot of another client. After a gap of over 3 s, the holder counts an unknown one as a revocation. A shared holder also compares the contents, an upgrade
renews first, and a break takes a ballot.

**What failed.** The promised ballot alone is not enough: the holder's own next promise, or an exempt one, replaces the rival's. Comparing with the highest
ballot seen so far is unsafe too, since a refused rival may have left a higher one on a minority. The holder therefore remembers exact ballots.

**Cost.** Up to 180 more bytes in the control record of a file with several writers, and a new wire version. A late shared renewal takes a read. A restart
still forgets a rival's shared lease and a break's exclusion of readers, because a reader has no key to sign a durable record.

**Test.** `lease_continuity` in the testkit's scenarios, and the lock model's mutation `RenewalIgnoresRivals`.
`exclusive_lease_stays_lost_after_a_rivals_shared_lease_and_a_restart` is expected to fail.
