# A dead writer's classic proposal blocked writes with exactly W voters

**Found by** the model tester `admitted`.

**Symptom.** A 5-of-10 file whose writer died on four servers refused writes and repair while two racks were down. So did a default file that moved from nine
racks to ten with such a proposal on two servers, once three other servers were down. Reads worked.

**Cause.** W acceptances decided a classic proposal, so only R non-holders excluded it. Where F exceeds W, W reports can have fewer than that, and
also fewer than k holders.

**Fix.** Both kinds of proposal now have one decision rule, F acceptances or W confirmations, and so one exclusion rule. They differ only in when
a client may acknowledge or read the version. Where F equals W, as for default files below ten racks, nothing changes.

**What failed.** No takeover rule exists for the old writer: four holders, two silent servers and two liars that deny it are W = 8 acceptances, and
give the same reports. Shares could record the epoch of a classic acceptance, but that helps only the moved file. The first version of the fix applied the new
exclusion to stored proposals too. A model tester then forked a 6-of-10 file with one liar, because an earlier release had signed its root after W acceptances. A new
prefix of the write id now marks the proposals of the new rule.

**Cost.** A classic write with W but fewer than F acceptances takes a third round. A proposal that an earlier release has left keeps the old
rule, and so the bug, until the file is next written.

**Test.** `classic_proposals` in the testkit's scenarios, `takeover::legacy_proposal_that_a_write_quorum_has_accepted_is_not_excluded`, the model's family `dead-writers`, which now mixes both kinds, and its mutation
`ClassicBodySkipsConfirmation`. The simulated operator no longer intervenes for an unfinished classic proposal.

## What no fix can change

Seven servers answer. Two hold a legacy proposal P, five lack it, and three are down.

| Execution | The three that are down | The liars | The next writer |
|---|---|---|---|
| A | Accepted P, and one has its root | Two of the five, which also accepted it. The old writer had W votes | Must not use the version for another body, which would fork the file |
| B | Never received P | None | Cannot repeat P, because two blocks of each segment exist and k is 3 |

The seven answer alike in both, and the earlier release stored nothing else. So the writer waits for an eighth server.
`open_bugs::legacy_proposal_does_not_block_a_write_quorum` is the expected failure. The model's family `legacy-proposals` checks that such proposals keep one winner.
