# 325. `cat` appended the tail of a local, larger save to the old contents

**Found by** a model tester of the clients, as a gap in the fix of bug 252.

**Symptom.** `cat` had read all 300,000 old bytes when `cp` on the same mount saved 500,000. It exited with 0 after 300,000 old and 200,000 new bytes.

**Cause.** Only a pass with a remainder noticed a local rewrite.

**Fix.** A pass at its end returns nothing for its last two reads, as after another machine's rewrite. It also continues if the rewrite has kept its bytes, up to 256 KiB, or if its process has since set a lock.

**Options.** `ESTALE` would fail a reader that has one whole version, and would stop `tail -f` of a log that is emptied and written again.

**Cost.** Such a follower gets the later bytes up to two reads late.

**Test.** `pass_at_its_end_continues_only_in_a_local_rewrite_that_keeps_its_bytes`.
