# A drain failed a running upload

**Found by.** A model tester.

**Symptom.** After a drain of eight of a small file's ten servers, a `put` over it exited with 4.

**Cause.** A move copies no staging. The client refills each new member from the others, but consecutive moves left fewer than k of those before it noticed.

**Fix.** Before it moves a sound share, the manager asks the members for the stagings of connected clients. It postpones the move if one that over f members
report would keep fewer than W.

**What failed.** Nothing. Waiting for the end of every upload was rejected, because a busy file would block the drain.

**Cost.** One more round trip for each such move, or 1 s with a silent member. During an upload, a file makes about one move in each scan.

**Test.** `handover::drain_of_all_members_waits_for_the_refills_of_an_upload` in the manager's scenarios. It fails without the fix.
