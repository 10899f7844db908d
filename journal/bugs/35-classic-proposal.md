# A dead writer's classic proposal blocks writes with exactly W voters

**Found by** the model tester `admitted`.

**Symptom.** A 5-of-10 file whose writer died on four servers refuses writes and repair while two racks are down. So does a default file that moved from nine
racks to ten with such a proposal on two servers, once three other servers are down. Reads work.

**Cause.** The W reports have too few non-holders to exclude the proposal, and fewer than k holders to rebuild it.

**Fix.** None. The file works again when one more server answers, or is marked lost.

**What failed.** For 5-of-10 no takeover rule exists. Four holders, two silent servers and two liars that deny it are W = 8 acceptances, so the writer may have
signed the root and sent it to the silent two. The reports are then the same. Another body would give the version two roots, and four blocks
cannot rebuild this one. For the moved file, over f non-holders rule out only the earlier epoch. A writer repeats its proposal under the same ballot after a move,
and shares do not record the epoch of a classic acceptance, so that rule is unsafe. It needs a new stored field, and was not built.

**Cost.** None.

**Test.** `classic_proposal_does_not_block_a_write_quorum` in `open_bugs`, which is expected to fail.
