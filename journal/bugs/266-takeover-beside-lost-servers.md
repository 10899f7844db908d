# A takeover discarded an acknowledged write beside three lost servers and two liars

**Fixed for three lost servers. Found by** the model check, and raised again by a model auditor of the journal.

**Symptom.** Seven servers confirmed a write, and its writer died before it sent the root. Three of them were marked lost, and two denied it. The next writer reused the version, and reads returned the parent.

**Cause.** Once every server that is not lost had answered, a takeover took fewer than k holders for an unfinished write. That holds only while lost plus lying servers number at most W - k.

**Fix.** A confirmation proves that W members accepted the body. With one, fewer than k holders show a loss, so takeovers and handovers wait. Without one, it takes F = 8 acceptances, of which three honest holders remain.
Two blocks rebuild nothing, so the file is unavailable until a liar serves its blocks, or `salvage` copies the parent out.

**Cost.** A file in that state needs `salvage` although its write may never have been acknowledged.

**What remains.** With four lost servers, two holders and no confirmation fit both eight acceptances with two liars, and a writer that died after two. Waiting would block the recovery of four lost servers for good
after any such death, without a liar. So that takeover proceeds. It is outside the promise of two racks besides f liars.

**Tests.** `confirmed_proposal_is_not_discarded_beside_lost_and_lying_servers`, and the model's `three_lost_and_two_lying_servers_give_no_version_two_winners`.
`acknowledged_proposal_is_not_discarded_beside_four_lost_and_two_lying_servers` is the expected failure.
The model's `lost_and_lying_servers_beyond_the_margin_lose_a_write` still finds a violation with three lost servers and two liars, if all bodies are classic.
