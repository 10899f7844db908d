# A large half-finished write blocked all reads

**Found by** the model tester `protocol`.

**Symptom.** A `put` of 300 MiB died with its proposal on five servers, and two other racks failed. Every read exited with 4 for a minute, and
for longer with larger files.

**Cause.** The recovery needs W acceptances. Each share without the proposal rebuilt all its blocks from k peers, although the writer had
already sealed the same blocks in a staging on that share.

**Fix.** A share that needs a proposal's blocks, in a recovery, a handover or a sync, first compares its sealed stagings with the proposal's
hashes. It then fetches only the segments that travelled inline. Stagings expire, and an excluded proposal can become undecidable whenever
racks fail. So coordinators now finish an excluded, staged proposal at once if over k members hold it.

**What failed.** Hash votes would make the version readable with five copies of its blocks, and block writes until the copies exist. They also
need five holders, which two failed racks may not leave.

**Cost.** A staged write that dies on four or five of ten servers is now applied instead of dropped. Either was allowed. A needed share that has
no staging still copies the blocks while reads wait.

**Test.** `large_dead_writes` in the testkit's scenarios. Its case without a staging is expected to fail.
