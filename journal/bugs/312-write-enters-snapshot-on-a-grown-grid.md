# 312. After a sixth rack is added, a later write can enter a snapshot (open)

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 270. No fix has been tried yet.

**Symptom.** A file has the 3-of-14 default of five racks. With a sixth rack added, and two racks and a gateway cut off, `snapshot create` succeeds, and the gateway's later save replaces the snapshot's bytes.

**Cause.** `can_hold_read_quorum` judges only the encoding of a new file. The earlier files still have a read quorum in two racks.

**Next to try.** Use the smallest read quorum and the largest rack load that the servers report for their shares.

**Expected failure.** `change_is_indeterminate_while_a_read_quorum_of_an_earlier_default_lacks_it`.
