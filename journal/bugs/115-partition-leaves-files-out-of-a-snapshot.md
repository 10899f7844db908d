# 115: `snapshot create` succeeded in a partition, and a later save replaced its bytes

**Found by** a model tester of the admitted limits.

**Symptom.** On 30 servers, the ten that held a file were cut off with one client. `create` exited with 0, and that client's next save was in the snapshot for good.

**Cause.** A change was acknowledged once two thirds of the servers had it. The other third can be all members of a file.

**Fix.** A command exits with 5 unless the unconfirmed servers are a [tolerable absence](../catalog-quorums.md). The change stays decided, and a repeat checks again. Scheduled snapshots are [bug 238](238-scheduled-snapshot-in-a-partition.md).

**Cost.** Five dead servers in different racks make `create`, `delete` and `schedule` exit with 5 until they return or are marked lost, on a grid of any size.

**Test.** `creation_is_indeterminate_while_a_files_servers_lack_it`.
