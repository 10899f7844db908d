# 210: Below ten racks, an outage makes the idle files of a snapshot unreadable (open)

**Found by** a model tester of the core, in the fix of [bug 112](112-snapshot-changes-after-a-read.md).

**Symptom.** A file has not been written since the snapshot, and has no unfinished write. With one to four of its servers down, `get --snapshot` exits with 4, while `get` works.

**Cause.** The servers that answer cannot show that the silent ones hold no stale proposal. Only an empty version decides that, and it needs the write capability and W servers.

**Why the fix of bug 112 stays.** Without it these reads can return a version that later changes, with no liar.

**Narrowed.** A member that has no share no longer counts as a possible holder. Seed 2000000018 of the file system simulation showed that a file which was created on eight servers
was otherwise unreadable without two racks of ten. The test is `members_without_a_share_block_no_snapshot_read_beside_two_stopped_racks`.

**Next step.** The durable record of [bug 121](121-liar-changes-a-snapshot.md) would let f + 1 members vouch for an idle file.

**Test.** `idle_file_of_a_snapshot_is_readable_without_two_of_five_racks`, an expected failure.
