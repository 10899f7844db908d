# A lock through a new descriptor left a mapping stale

**Found by:** a model tester.

**Symptom:** A worker inherited a read-only mapping and opened the file again to lock it. Under the lock the mapping kept the first version.

**Cause:** The second `open` got a new inode, and a lock refreshed only inodes with a locking or writing descriptor.

**Fix:** A lock also refreshes the inodes that the locking process or an ancestor has opened, and those of exited processes.

**What failed:** Refreshing every inode would let one program's lock mix another program's copy.

**Cost:** If such stale pages exist, a lock reads the parent IDs of its process from `/proc`. A mapping of a descriptor that was passed over a socket
is not refreshed.

**Test:** `mappings::lock_by_a_child_refreshes_the_mapping_of_its_parent` in `crates/cli/tests/mount`, and
`mapped_pages::lock_through_a_new_descriptor_refreshes_only_the_pages_of_its_process` in `crates/mount/tests/simulated`.
