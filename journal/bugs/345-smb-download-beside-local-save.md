# 345. An SMB download beside a save through the same gateway gets no complete version (open)

**Found by** a model tester of the clients, as a gap in the fix of bug 252. No fix has been tried yet.

**Symptom.** A download that opens during the save succeeds with its first half. A save on the download's own connection gives 60,000 old and 540,000 new bytes. A local disk does the same.

**Cause.** An unfinished rewrite is visible to local processes, and the reader trusts its size. `has_other_rewrite` exempts the reader's own process, which serves a whole SMB connection.

**Next to try.** For a partial copy, exempt only the rewriting descriptor. Fail a pass that ends at a shown size inside another process's unfinished rewrite.

**Expected failures.** `download_that_opens_during_a_local_rewrite_gets_a_complete_version` for the first case, and `rewrite_by_its_own_process_does_not_mix_a_download` for the second.
