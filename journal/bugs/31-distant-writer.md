# A busy writer starved a distant one

**Found by** the model tester `protocol`.

**Symptom.** A writer 50 ms from the servers needed up to two minutes for one edit, or failed as contended, beside a rival on the servers' network.

**Cause.** The distant writer won each promise round. But the rival learned its ballot from a refusal and outbid it before its proposal arrived.

**Fix.** A ballot's nonce carries its writer's number of backoffs as a priority, raised after the first so that the turn lasts several of its round trips. A share that promises it opens a turn, which ends when it accepts a new
body or after 50 ms times two to that power, 2.5 s at most. Meanwhile its refusals name the priority, and writers with one that is two lower wait for the
next version. A replacement by path takes the longest turn after its first conflict, since it locks the entry between its promise and its proposal.
A later tester found that changes of a directory starved too. They take such a turn once they have lost for 2 s.

A writer that needed over 2.3 s from its promise to its proposal still starved, such as one with a slow uplink. After two lost attempts it now
extends its turn to cover 1.5 times their duration, up to 40 s. A rival's timeout excludes that wait while a write quorum is reachable.

That wait hid an outage for up to 47 s. The waiting writer polls only a read quorum, and a silent server counts as reachable until a request to it
times out. So the writer noticed four paused servers only if its polls happened to ask each of them. The test had one seed, on which they did.
The writer now probes every member once a second during an extended turn, and the test has eight seeds.

**What failed.** The first fix inferred the priority from the difference of two counters. That is also large after many past ballots, so only a
continuously busy writer could yield, and a rival that paused or started a new client did not. Shares that refuse rivals by themselves would
turn a wait into an outage for a rival with a short timeout.

**Cost.** A writer that does not use its turn delays others once, by up to a third of their timeout, or up to 40 s and six timeouts for an extended turn.

**Open.** A writer that needs over 40 s for one proposal can still fail as contended. Until its proposal arrives, a rival cannot tell it from a writer
that died after its promise. A turn without a limit would let that dead writer block the file for ever.
The expected failure is `busy_rival_does_not_starve_a_proposal_of_over_40_seconds`.

**Test.** `distant_writer` in the testkit's scenarios and in the directory crate. Turns only delay a ballot, which the model already may, so it has no rule for them.
