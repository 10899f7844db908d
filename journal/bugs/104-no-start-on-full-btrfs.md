# No server started on a full btrfs

**Found by** a model tester of the store.

**Symptom.** After a deletion and a restart on a btrfs that another program had filled, every server exited with "the disk or the storage quota is full".

**Cause.** Opening a data file extended it to a whole page, which only direct writes need. If a punch had freed that page, btrfs needed a block for it.

**Fix.** Only a file that is about to use direct I/O is extended. If that fails for lack of space, it uses buffered I/O until the next start, which is simpler than releasing the reserve file before the store is open.

**Test.** `opening_a_buffered_data_file_does_not_extend_it`. No test covers the fallback, since we know no file system with direct sectors that fails there.
