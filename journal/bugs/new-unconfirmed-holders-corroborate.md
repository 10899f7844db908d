# Former members' keys certified a losing write that was never confirmed

**Narrowed. Found by** the model, and listed by an audit of the journal. It is beyond the fault model.

**Symptom.** With the keys of W former members, a liar passed off a losing proposal as decided. The proposal only had to be on W members, the liars included.

**Cause.** W holders of its body [corroborated](../certificates-of-former-members.md) a certified root. But W acceptances decide no fast body, and a handover or a sync makes holders that never voted.

**Fix.** A holder counts only with a confirmation of the body. A real certificate has W confirmations, and a handover carries one to every honest voter, so W honest members still suffice.

We ran 20,000 model seeds of 2-of-4 with one liar, in which the old keys certify any body:

| Rule | Two winners or a lost write | Blocked reads |
|---|---|---|
| W holders | 189 | 34 |
| **W confirmers** | 9 | 33 |
| Also no lower threshold while members are silent (`is_undisputed`) | 9 | 33 |
| Also ignore an earlier epoch's recovery ballot unless its body is confirmed | 9 | 33 |

The last two gained nothing, and were dropped. Without forgeries of such bodies, the new rule passed 134,000 seeds of ten families, except for the known [stalled second move](new-second-move-outran-the-data.md).

**Cost.** None that the model or the simulation shows. No message changes.

**What remains.** A losing proposal that its writer has confirmed on one server can reach W - f honest members through a handover, confirmation included. Those members then answer exactly as they do if the former members
had certified it. In that execution the W that answer must use the root, or the file is unavailable with N - W servers down. Certifying again in each epoch would ask the same members, so we did not build it.
The forged recovery ballot of [the limits](../../docs/recovery.md#limits) is unchanged. The model still forges only while all members answer.

**Tests.** `write_quorum_of_holders_corroborates_a_root_only_with_confirmations`. `former_members_cannot_certify_a_losing_body_that_w_members_claim` is the expected failure.
`certified_root_that_one_member_keeps_through_a_move_is_committed` had signed its certificate without any vote, which is this forgery. Its shares now confirm the proposal.
