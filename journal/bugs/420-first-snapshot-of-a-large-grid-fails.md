# 420. The first snapshot of a new grid of 600 servers fails (open)

**Found by** a run of 600 server processes in 40 racks on one machine with 32 cores. The fix of bug 114 has caused it.

**Symptom.** `snapshot create` exits with 4, because 530 to 589 servers are "syncing with its peers". That happened in 2 of 2 runs. A repetition in the second succeeded 16 s after the first attempt's start.

**Cause.** The first request about the catalog makes each new server ask all others, which takes 360,000 connections and outlasts the client's timeout of 7 s. Separate machines may be faster.

**Fix.** None was tried. Servers could sync at their first start, or the command could wait while the number of synced servers grows.

**Test.** It has no expected failure.
