# 221: After `admin trust-disks` the catalog forks, and a snapshot vanishes (open)

**Found by** a model tester of the operator's tools.

**Symptom.** Seven of ten servers are restored from backups and trusted, while the other three are down. Each side has created a snapshot under the same serial. One of them disappears when the three return, with no alarm.

**Cause.** The trust ends the suspicion that [keeps a server out of the catalog's quorums](114-new-and-old-disks-vote-on-the-catalog.md), and nothing compares two catalogs with one serial.

**Not tried.** A server could stay unsynced for the catalog in spite of the trust, until the others answer or are marked lost. That needs a durable mark beside the boot history.

**Test.** `snapshots_of_both_sides_survive_the_trust_in_old_disks`, an expected failure.
