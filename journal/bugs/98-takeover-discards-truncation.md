# A takeover discarded an acknowledged truncation or deletion

**Found by** a model tester of the write protocol.

**Symptom.** Three shares lagged by one version and accepted a truncation to size 0. Its writer died. The next writer reached only those three for 4 s, and was acknowledged with the same version number. The file stayed forked.

**Cause.** The fetch of a proposal begins with a proof of its *parent*. A share may accept a body that discards the contents without the parent's tree, so honest holders denied that tree. The takeover counted those denials against the proposal.

**Fix.** `build_accepted_source` returns no denying shares, so no caller can misread them. The server's adoption had its own special case for that, and the holder audit had none.

We checked the other uses of a denial. `resolve`, `log` and the fetch of a retained list each count denials of the one thing that they asked for. Skipping the proof for a body without blocks would gain nothing, because signing the root needs it too.

**Cost.** A takeover that cannot fetch the parent waits instead of deciding.

**Tests.** `denial_of_the_parent_does_not_exclude_a_decided_proposal`. In the model a failed fetch of the parent has no denier, and the mutation `ParentDenialCounts` is the old rule.
