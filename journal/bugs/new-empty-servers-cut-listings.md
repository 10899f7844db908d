# Empty servers cut the others' listings short

**Found by.** A model tester, from the code. It was a regression from the fix of [bug 14](14-stalled-scans-and-syncs.md).

**Symptom.** If half of the roster was new, every scan dropped the listings of slow servers at about the same file, so their drain could not end.

**Cause.** The time allowed for a page followed the median of all servers, and an empty one needs none.

**Fix.** Only listings with a page of confirmed entries count.

**What failed.** Nothing.

**Cost.** None.

**Test.** `large_grids::slow_listings_are_read_although_most_servers_are_empty` in the manager's scenarios.
