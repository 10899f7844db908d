# A purge freed a removed file just after its creator's append

**Found by:** a model tester of recorded histories.

**Symptom:** A mount whose clock was behind by over the retention period created a log, and kept appending after its removal. The purge deleted it half a second after an acknowledged append.

**Cause:** A slow clock is corrected by a reading of the servers' clocks, which came only from promises and from edits that retain. A creator takes no ballot, and appends retain nothing.

**Fix:** A file without a reading uses its client's readings of the same servers, and each of its writes refreshes those in the background. A reading for each file would add ten requests to each creation.

**Cost:** One request to each server a minute, at most.

**Test:** `slow_clock_of_a_removed_files_creator_shortens_no_retention`.
