# A restart revived a lost lock

**Found by** the model tester `protocol`.

**Symptom.** A paused mount lost its lock to another, the servers restarted one at a time, and the first mount's next renewal succeeded. It then overwrote
the other's work. Moves and a pause of over a day had the same effect.

**Cause.** Revocations were only in memory, and a share without a record granted any renewal.

**Fix.** Each share durably keeps the highest ballots of two clients below its promised one, and moves carry them. A renewal's reply names the highest
ballot of another client. After a gap of over 6 s, the holder counts an unknown one as a revocation. A shared holder also compares the contents, an upgrade
renews before and after, and a break takes a ballot. A reader cannot sign a ballot, so a shared holder stores the highest one of its grants on R shares.
That ends every exclusive lease up to it.

**What failed.** The promised ballot alone is not enough: the holder's own next promise, or an exempt one, replaces the rival's. Comparing with the highest
ballot seen so far is unsafe too, since a refused rival may have left a higher one on a minority. The holder therefore remembers exact ballots.
A share cannot store the shared holder's ballot with its grant: it may have missed the exclusive lease, and refused attempts would leave the same evidence.

**Cost.** Up to 280 more bytes in the control record of a file with several clients, and a new wire version. A late shared renewal takes a read. The first
shared lease after another client's ballot takes a second round trip and sync.

**Test.** `lease_continuity` in the testkit's scenarios, and the lock model's mutations `RenewalIgnoresRivals` and `SharedUseNotRecorded`.
