# 321. A partition during a short append fails its descriptor for good (open)

**Found by** a model tester of the mount's fixes, as a gap in the fix of bug 138. No fix has been tried yet.

**Symptom.** The append gets `EIO`, and every later write through that descriptor `ESTALE`.

**Cause.** An append under 256 bytes that has been refused for 1 s takes the lease, and is then committed with a condition, as a positional write is.

**Next to try.** Let `is_leased_for_call` and `Attempt::is_conditional` cover such an append.

**Test.** None. In a simulated attempt the descriptor did not fail, probably because no partition fell between the lease and the proposal.
