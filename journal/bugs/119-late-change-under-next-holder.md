# 119: A dead mount's change applied under a lock file's next holder

**Found by** a model tester of the protocol's open diagnoses.

**Symptom.** On five racks, a mount died when six servers had its write. The next holder of the lock file read the old bytes, and its own append then finished that write.

**Cause.** A read may exclude a proposal without deciding it, and only an expiry tied the proposal to the lock. A takeover repeats a proposal after its expiry.

**Fix.** The [fence](../lock-fences.md), for files, directories and transactions, on mounts and in Python. The renewal has moved into the writer, after the choice of the version.

**Options.** A token that servers compare stops only late arrivals. Recovering classic proposals on the servers does not help in an outage.

A holder without the write capability takes a [version fence](248-shared-lock-blocks-reads-without-two-racks.md), which `unfinished_write_does_not_apply_under_a_holder_without_the_write_capability` shows.
It has no key with which to decide the version, so the change can still apply once no such holder has a lock.

**Cost.** One renewal for each retry, and one more for a rename, a removal or a change in Python. A lease's first protected change is one durable write on the lock file's servers.
One inspection for each lease under which another file is read. Renames and removals under a lock are not forwarded. After a holder's death, each client commits one empty version to each
file that it reads under that lock, if it can. An unlock with an undecided change leaves the lease to expire.

A mount's `create`, `mkdir` and `symlink` were not protected at first. They now are, except by a lost lock, which forbids no creation. Each takes one more round trip under a lock, and is not forwarded.

**Tests.** The model's `earlier_holders_change_never_applies_after_a_read_under_the_lock`, `lock_fences` in the mount's simulation, whose controls show the late change without a lock, and `fence_stops_a_proposal_that_arrives_before_its_expiry`.
