# 292: After an unclean stop, a sync waited a minute for a holder that had served invalid blocks

**Found by** seed 3000000099 of the simulation, once its snapshot reads had changed the schedule.

**Symptom.** A liar was the only holder of a proposal of a 1-of-6 file. Three restarted shares did not vote until `member_wait_timeout`, and the file was unreadable meanwhile.

**Cause.** The rule that skips a proposal discounted the holders that a fetch had refuted. The wait for members that could restore a lost write did not.

**Wrong guess.** The new snapshot fences. The run has none.

**Fix.** Both use the same holders. **Cost.** None.

**Test.** That seed, in `snapshots_keep_the_promises`.
