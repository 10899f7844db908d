# 210: Below nine racks, the loss of two makes the idle files of a snapshot unreadable (partly fixed)

**Found by** a model tester of the core, in the fix of [bug 112](112-snapshot-changes-after-a-read.md).

**Symptom.** A file has not been written since the snapshot, and has no unfinished write. With two racks down, `get --snapshot` exits with 4, while `get` works.

**Cause.** The servers that answer cannot show that the silent ones hold no stale proposal. Only an empty version decides that, and it needs the write capability and W servers.

**Why the fix of bug 112 stays.** Without it these reads can return a version that later changes, with no liar.

**Narrowed.** The [fences](121-liar-changes-a-snapshot.md) raised the silent members that a read tolerates: from none to two with 1-of-8, from one to three with 2-of-10, and from two to three with 3-of-10 on five to nine racks.
So one rack may be down on every grid, and two from nine racks on. A member that has no share does not count as a possible holder, after seed 2000000018 of the file system simulation.

**Why fences go no further.** Take 2-of-10 with four members silent, and let those hold a stale proposal. Two liars acknowledge their fence and later claim it. All ten members then show six claims and four non-holders.
So does an acknowledged write that two liars deny. A takeover must repeat the one and must not repeat the other, so the file would be blocked for good.

**Certificates** tell the two apart, but only once they exist. A file that was read while one rack was down has [one](../../docs/snapshot-fences.md#certificates), and then stays readable on any R members.
They do not raise the limit. A read that fails leaves fences and no certificate, so a decided write must still pass them by its claims alone, of which liars leave W - f.
A finished read leaves up to U + f claims, so U is at most W - 2f - 1. That is the present limit of 3-of-10.

**Next step.** A fence that is a [ballot](293-snapshot-fence-blocks-a-file.md#what-remains) would need only R members.

**Tests.** `read_capability_reads_an_idle_file_during_an_outage`, `certified_file_stays_readable_in_its_snapshot_on_a_read_quorum` and `members_without_a_share_block_no_snapshot_read_beside_two_stopped_racks`.
`idle_file_of_a_snapshot_is_readable_without_two_of_five_racks` is the expected failure.
