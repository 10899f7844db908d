# 113: A repeated `snapshot create` reported a snapshot that no server had

**Found by** a model tester of recorded histories.

**Symptom.** After exit code 5, the repeated command said "already exists". No writer retained anything, and the next change of the catalog published the snapshot with later contents. A repeated `delete` deleted nothing.

**Cause.** The repeat finished the first command's proposal, and signed it only into its own memory. Its own change then failed, and that error skipped the round that stores the catalog.

**Fix.** `change_catalog` runs that round before it returns any result of a completed ballot, and is indeterminate if the round fails. "Already exists" waits for the stamp window, as a success does.
A command that has sent any proposal, an earlier command's too, no longer reports "unavailable". A listing sends a newly learnt catalog back to the servers before it shows it.

**Not done.** Managers do not finish a pending proposal by themselves. After exit code 5 and no repeat, the snapshot can still appear with the next change, under its old time.

**Cost.** A refusal takes one more round, and "already exists" 3.1 s. A new process's listing takes two rounds.

**Test.** `repeated_change_stores_the_catalog_that_it_reports`.
