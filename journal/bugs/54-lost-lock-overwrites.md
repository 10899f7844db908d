# A mount that had lost a lock file still overwrote the next holder's data

**Found by.** The model testers `history` and `mount`.

**Symptom.** After a partition, a pause or `lock break`, writes to the file that the lock protected were committed, with every
call succeeding.

**Cause.** The check ran once, when a descriptor took its lease. It passed if the servers did not answer, and skipped mapped
pages, appends, empty files and everything that was already buffered.

**Fix.** The mount has one table of its locked files. Admission refuses any change once a lock is known to be lost. Each commit
verifies the leases directly before it is sent, and is delayed while they cannot be renewed. A delayed commit keeps those leases,
so it also cannot land under the next holder after an unlock. Renames and removals fail instead of passing in an outage. A pause
between the check and the commit's arrival remains possible, because no commit is conditional on another file's lease.

Reads through the locking descriptor fail as soon as a renewal has found the loss. They used to succeed until the next write or lock.

That check trusted a renewal for 6 s, so after `lock break` all changes succeeded until the next renewal, without any fault. And the client repeated an append after a
pause or a conflict, with no new check. Each commit, rename and removal now renews the leases first, and a commit checks their age whenever the client builds a proposal.

**What failed.** Asking the sessions of the locked files, as the old check did, was rejected: each defers that question while its
own commit runs, so two of them would wait for each other.

A fence for the commit in flight was built and undone. A mount that held any lock committed an empty version of each other file before reading it,
and each protected commit was conditional on its exact version. The expected failure then passed. But the reader cannot know whose commit it fences:
with two mounts that held unrelated locks, the first read made the other's `fsync` fail with `ESTALE` and drop its data. Each such read also
changed the file's ETag, and needed the write capability. A safe form would need the lock file to record durably which files each holder is
committing to, and every taker of the lock to fence them. That was not built.

No check in the holder can close the rest, because its last message can be delayed after the last check. The data file's servers receive the same messages whether or not
the lock was broken meanwhile. Fencing only the files on which another client has a lease would miss appends, which take none, and a paused holder, whose leases have expired.

**A delayed grant.** `lock break` now holds the exclusive lease for 13 s: the 6 s for which a commit relies on a renewal, and a request's default timeout. I expected a longer network delay to defeat it.
In the simulation, commits that were delayed by 1 and 5 s arrived late without it, and none of 1 to 40 s did with it. Those of 10 s or more arrived late in neither, because the delayed request was only the fetch of a partial segment, which timed out. A proposal that was delayed by 14 s arrived late, until [proposals got an expiry](new-late-proposals.md).
The breaker takes the first position in the queue before the break, or a waiter would get the lease. No server rule changes, and the command takes 13 s longer.
This relies on a bound, so it proves nothing for a longer `--timeout`, or for a lease that expires.

**Cost.** While one write lock cannot be renewed, the mount commits to no existing file. While one is lost, appends fail too.
While a mount holds a write lock, each commit to another file, rename and removal takes one more round trip, with a request for each locked file. A read lock costs its holder the same.

**Test.** `lost_locks.rs` in `crates/mount/tests/simulated`. Its `commit_in_flight_does_not_arrive_after_a_lock_break` blocks the network after the commit's renewal, and checks that the commit is late without the delay.
