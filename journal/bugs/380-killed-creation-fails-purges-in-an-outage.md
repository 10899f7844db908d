# 380. A killed creation that had missed servers failed purges during a later outage

**Found by** a model tester of the core. It is the rest of bug 185.

**Symptom.** A `put` began while one rack of five was down, and was killed. With one other server down, `trash purge --all` exited with 5, although writes worked.

**Cause.** The purge gave up the deletion only if at most a quarter of its failures were silent servers. That rule was made for a search of all servers, whereas a write lists only the members that have failed.

**Fix.** One failure that is not transient suffices, as long as the file has no version. The servers discard such shares by themselves.

**Cost.** None. A wrong decision would only waste space, because the record has been claimed, so the file can never get a name.

**Test.** `record_of_a_file_with_missing_shares_is_removed_during_an_outage`.
