# A shared lease fails as unavailable under tolerable faults

Fixed for the scripted race below. On 5c61affd, seed 92158502 fails with "excluding an unfinished write from the shared lease needs 5 of the servers and got 2".
Two servers lie, and clients race for writes and leases. No answer is wrong.

That commit let a catch-up copy a tiny file without a pin, which changed the seed's schedule. Catch-ups pin again, so the seed no longer reaches this.

**Test.** The former expected failure `shared_lease_outlasts_a_dead_writer_and_two_fences_beside_two_liars` scripts that race. A dead client's shared lease fences two honest
shares, a dead writer's proposal is on three to six others, and two liars claim it without voting. The proposal can be neither recovered nor excluded, and the acquisition
fails after 7 to 10 s. Without those two fences it succeeds in a second. It fails in the same loop as the seed, but one step earlier, with
"deciding an unfinished write". None of 32 scripted variants gave the seed's own message, so the seed may have a second cause.

**Cause of the scripted race.** The acquisition's read waits for a lease that fewer than R shares record. But it counted the shares with any lease, and the acquirer's own was on all of them.

**Fix.** It counts the shares of each client's lease. **Cost.** A read that fails beside a held lease and a leftover one does so up to 12 s later.
