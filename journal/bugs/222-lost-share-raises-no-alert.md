# 222: No alert fired when a failed checksum destroyed a share

**Found by** a model tester of the operator's tools.

**Symptom.** A server discarded a share with a rotten header, a manager rebuilt it, and nobody learnt of the failing disk.

**Cause.** That raises only `lost_shares_total`, which no rule read.

**Fix.** At first `TruckeeDamagedData` read that counter too. It still missed a rotten log page, superblock or index page, and a lost share that a move's target replaced before the sweep removed it.
The store now counts every failed checksum of its metadata and its log, and the alert reads `failed_checksums_total` instead.

**Cost.** A power loss that tears a superblock raises the alert too.

**Tests.** `failed_checksum_of_every_structure_is_counted`, `log_corruption_never_rolls_a_share_back_silently`, and the two cases about restarts in `packaging/prometheus/alerts_test.yml`.
