# Open: a sparse copy through the page cache has zeros in place of data

`mount_rules_hold_for_large_asynchronous_and_cached_reads` failed once on real mounts, in a round with killed servers: "PageCache sparse copy of Asset has 478752 bytes of the generations [48, 0]".
The load average was over 100, and the servers had four forced event loops.

Seed 1 of `large_files` had the same symptom in the simulation, where a copy took a new save's extents and old cached pages. Commit db73eefd makes that seek fail with `ESTALE`.
The real failure came after that commit, so the fix is probably incomplete. It is not diagnosed.
