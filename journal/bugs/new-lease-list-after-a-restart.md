# A live lease was listed as absent after a restart or a drain

**Found by** a model tester.

**Symptom.** Until the holder's next renewal, `lock list` was empty. A purge in that time claimed an exported disk, and a rename passed an exclusive lease.

**Cause.** A share answered the listing from its empty table. A rename also treated a failed listing as an empty one.

**Fix.** Shares [keep and inherit their leases](21-grace-period.md), and list those. One that has only an unproven lease refuses the listing until that ends.
A rename fails if the listing is unavailable.

**What failed.** Nothing was tried and dropped.

**Cost.** A regular file with fewer than R reachable servers cannot be renamed.

**Test.** `lease_continuity::records::paused_holders_lease_lasts_its_whole_lifetime`.
