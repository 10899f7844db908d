# 222: No alert fired when a failed checksum destroyed a share

**Found by** a model tester of the operator's tools.

**Symptom.** A server discarded a share with a rotten header, a manager rebuilt it, and nobody learnt of the failing disk.

**Cause.** That raises only `lost_shares_total`, which no rule read.

**Fix.** `TruckeeDamagedData` reads it too.

**Left.** By the code, no counter rises for a rotten log page, superblock or index page, or for a lost share that a move's target replaces before the sweep removes it.
A lost share also counts only at its removal, which waits until a write quorum holds its file. The fix is one counter in the store, raised at each failed checksum. It was not tried, and these cases have no test.

**Cost.** None.

**Test.** The two cases about restarts in `packaging/prometheus/alerts_test.yml`.
