# Writes to other files used up a full server's reserve

**Found by.** A model tester.

**Symptom.** Files with at most three full members stayed writable, and kept growing on those members. Once four servers of a
directory had no reserve left, `rm` was indeterminate and `trash purge` failed.

**Cause.** A server could not tell which proposals lead to freeing space, so it took each from its reserve. Catch-ups did the
same.

**Fix.** A proposal says whether it may use the reserve: a change to a directory, a truncation, or a body that may already be decided. A server refuses
the records of any other proposal, and of a catch-up, once half of the reserve is gone. A small catch-up is exempt if the share has been
sent such a proposal, so that a directory's shares stay current.

**What failed.** That exemption alone left a directory's shares behind after a restart, and a model tester's next `rm` failed with another rack down.
A share that has refused no proposal is now exempt too, if its file has grown by at most 256 KiB. Thousands of such catch-ups of ordinary files can still take
the reserve. The store's headroom then remained for removals, but not for a directory's catch-up, and recoveries of refused writes used it up too.
Now those recoveries stop at the headroom, and the catch-up may take it. A writer without a session sends no proposal to shares that are behind, so it sends `CatchUpInReserve`.

**Cost.** Shares on a full server fall behind up to 128 MiB earlier. Each proposal has one more byte, unless it is sent as a delta, and one more query
of the free space. While other servers are down, a write that needs a full server's vote is finished as a recovery, and still takes the reserve.
With the reserve gone, a directory's share that lacks over 1 MiB stays behind until space is freed.

**Test.** `writes_to_other_files_leave_the_reserve_of_a_full_server`, which was an expected failure, and
`directory_stays_writable_*` in `full_disks.rs` of the scenarios of `truckee-testkit`. The two `directory_stays_writable_after_*` fail without the headroom rules.
