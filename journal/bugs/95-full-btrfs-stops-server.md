# A full btrfs stopped servers, and they could not restart

**Symptom.** Another program filled each server's btrfs. The next log write failed with `ENOSPC`, which stops the store, and so did every start.

**Cause.** btrfs copies on write, so preallocation covers only the first write of each block.

**Fix.** The server sets `FS_NOCOW_FL` on its data directory, and new files inherit it. That alone did not help: `log-end` had 45 bytes, btrfs stored it in its inode,
and overwriting it still reserved a block. It now has a whole page.

**Limits.** The flag has no effect on a file that has data, so a store of an earlier release still copies on write until its server is drained and emptied. So does one under a btrfs snapshot.

**Test.** `store_commits_and_restarts_on_a_full_btrfs`, which needs the right to mount a loop device.
