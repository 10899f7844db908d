# A tombstone missed returning members whose peers were replaced

**Found by.** A model tester. It was a regression from [the copying of tombstones](new-tombstones-did-not-move.md).

**Symptom.** Three members were down during `admin tombstone`, and the other seven were replaced. The three kept their blocks for good, and a second command said that the file held no data.

**Cause.** Only servers outside the placement had the tombstone. The scan combined their deletion with the members' version, and took that for a writer's deletion.

**Fix.** Such a file counts as tombstoned, and a manager sends the tombstone to every server that still lists a share.

**What failed.** Nothing.

**Cost.** None.

**Test.** `deletions::tombstone_reaches_returning_members_whose_peers_were_replaced` in the manager's scenarios.
