# Two deadlocks that SIGKILL did not end

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** Two processes that wrote and emptied one file through two inodes blocked for good. So did a lock by a process with 1,200 stale dirty mappings, after a stall of the local disk.

**Cause.** Each truncation held its inode's lock, and waited for the other inode's calls, which ended only once the other truncation was admitted. The invalidations took all 512 blocking threads, and each waited for a refused page that needed another.

**Fix.** A truncation ends its inode's calls when it arrives. One semaphore limits all invalidations of sessions to 128; before, only those of an unlock were limited.

**Cost.** None was measured.

**Test.** `truncations_through_two_inodes_do_not_wait_for_each_other` and `lock_invalidates_a_limited_number_of_stale_mappings_at_once`.
