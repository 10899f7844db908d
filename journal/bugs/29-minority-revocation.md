# Refused writes revoked a live holder's lease

**Found by** the model tester `protocol`.

**Symptom.** A holder was cut off from two racks, and later from two others. Another client's write was refused each time. The holder then lost its lock.

**Cause.** A share revoked an expired record at any rival's promise, even one that got no quorum, and refused that lease from then on.

**Fix.** A renewal carries the number of grants so far while the lease is continuous. A share withdraws its revocation if that number shows a grant
without it. A break stays final.

**What failed.** A plain flag for a live holder is unsafe: the first renewal of a full partition carries it, and may arrive after a rival's lease.

**Cost.** Eight more bytes in a renewal.

**Test.** `refused_writes_do_not_revoke_a_lease_that_a_quorum_renews` in `lease_continuity`.
