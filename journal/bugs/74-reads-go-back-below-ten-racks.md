# Below ten racks, a read returned an older version than an earlier one

**Found by** a tester, as [bug 36](36-monotonic-reads.md), which we had closed as unavoidable.

**Symptom.** A writer died with its root on one server. One reader returned that version while two racks and a third server were down. A later reader, with other servers down, returned the one before.

**Cause.** Where two racks can leave fewer than W servers, a reader returned a root that only R had.

**Fix.** It needs W holders, or [evidence](../final-roots.md) that W have had the root. The first of those reads now fails as unavailable.

**Test.** `reads_are_monotonic_on_five_racks` was an expected failure, and `finality.rs` has the variants. The simulation and the model now check linearizability on every layout, and the mutation `WriteBackAtReadQuorum` restores the bug.
