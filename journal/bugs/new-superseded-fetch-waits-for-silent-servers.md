# A fetch of a replaced version waited for silent servers

**Found by** the simulation with retained versions, at seed 2000000556 and managed seed 2000000088.

**Symptom.** With two silent liars, listing a file's versions failed as unavailable, although eight servers answered.

**Cause.** A newer root had replaced the requested list, so the eight denied it. A fetch stops waiting for the others once all have been asked and over f have denied.
It tested that only after an event. If the last share to be asked was silent, no event followed, and the fetch used the whole timeout, which left none for a retry.

**Fix.** It tests before it waits.

**Test.** `retained_shares::faults::fetch_of_a_replaced_list_does_not_wait_for_silent_servers`.
