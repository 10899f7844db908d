# An unlock fails because of an unrelated mapping (partly fixed)

**Found by.** A model tester of the mount's latest fixes. Rank 2, a regression of [132](132-unlock-and-rename-precede-commit.md).

**Symptom.** A process or its parent had a dirty mapping of a file that another machine had locked. Each unlock of another file took 10 s and failed with `EBUSY`. SQLite reported an I/O error for a committed row.

**Cause.** The end of a write lock writes back the mappings of its holder's relatives, and reports their failures.

**Fix.** It no longer writes back an ancestor's mappings. The opener of the lock's descriptor counts as a holder, so `flock(1)` still covers its shell.
A process gets the error once for the same changes. They stay buffered, and its later unlocks succeed at once until it stores again.

**What remains.** The mappings of the holder and its descendants, and an ancestor's pages that Linux has already sent, still fail one unlock.
No answer is right there. The store precedes the unlock, so the next holder may rely on it, as after "store, lock, enqueue, unlock", and the other machine's lease forbids its commit.
Success would give that holder old data. Keeping the lock's lease until the commit would deadlock with a machine that holds the mapped file's lock and wants this one.
Skipping mappings at a byte-range unlock would give the next holder of such a lock old data without an error.

**Cost.** A lock that a child opens and takes for its parent does not cover the parent's mappings.

**Test.** `publications.rs`: `unlock_ignores_the_mappings_of_an_ancestor`, `unlock_reports_another_clients_lease_once_for_the_same_stores`, and the expected failure `unlock_ignores_a_store_from_before_its_lock`.
