# 344: A snapshot read with the write capability locked read capabilities out of that file

**Found by** a model tester of snapshots, as a lead.

**Symptom.** With three servers down, a read of a snapshot committed an empty version. From then on, a read capability without `--read-history` was refused that unchanged file in the snapshot.

**Cause.** The empty version retains its parent for the snapshot, and servers refused every retained version to such a reader. Any other empty version did the same, such as that of a lease.

**Fix.** A server serves a retained version to any reader while it has the tree root of the applied one. That reveals nothing.

**Cost.** None. A site cache does not serve that version to such a reader, which then reads from the servers.

**Test.** `read_capability_reads_a_snapshot_after_a_read_with_the_write_capability`.
