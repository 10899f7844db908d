# 411. A locked save gets a false `ESTALE` beside its own mount's unfinished rewrite (open)

**Found by** a model tester of the recent fixes. No fix has been tried. 60109dc has it too.

**Symptom.** Three processes on one mount and one on another raise a counter under `flock`, and close the rewritten file just after the unlock. 15 of 2,787 saves got `ESTALE`, although their process had just read the latest value.
None of 1,244 did if the `close` preceded the unlock. Nothing is lost.

**Cause.** The simulation gives that refusal if the rewrite is committed between two requests of the saver's read, and the saver has loaded an earlier version. Probably the two requests count as parts of different versions, so that the earlier base stays.
We have not confirmed that, or that the real runs have this schedule. A read in one request was never refused, in 40 schedules.

**Expected failure.** `save_succeeds_after_a_read_that_spans_the_close_of_a_local_rewrite`.
