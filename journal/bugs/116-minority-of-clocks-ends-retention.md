# 116: A minority of wrong server clocks purged the trash and dropped versions

**Found by** model testers of directories and of the admitted limits.

**Symptom.** With three fast clocks of ten, `ls` purged a file seconds after its removal, and `recode` dropped versions. What was removed while the clocks were behind expired when they were corrected.
Copies that had expired early were never rebuilt.

**Cause.** One value, the upper median of the first six replies, both started and ended a period. Servers freed a version on the word of f + 1 peers, and a manager ignored it on that of f + 1 members.
The store's mark of an expired copy outlasted the clock that had caused it.

**Fix.** A [stamp and a cutoff](../retention-time.md) replace that value. Servers and managers need a majority of the members. An expired copy is missing again while the server's clock is before its expiry.
A purge also takes a change time in the future as recent; it had taken the absolute difference.

**Cost.** If the clocks disagree and a server is silent, a reading takes 200 ms longer.
Nothing expires while half of a file's servers are down.

**Tests.** `fast_clocks_purge_nothing`, `slow_clocks_at_a_removal_shorten_no_retention`, `wrong_clocks_shorten_no_version`, `share_frees_a_version_only_if_a_majority_agrees` and `copies_that_fast_clocks_have_freed_are_rebuilt`.
The model now requires each version to stay durable until a majority of clocks has passed its expiry.
