# A repeated save skipped its trash copy

**Found by.** A model, while it added retries to that copy.

**Symptom.** A save over a colleague's version failed because the copy did, in a short outage or on full servers. The program's next attempt overwrote that version without a copy.

**Cause.** The check renewed the process's base before the copy. The copy had one attempt.

**Fix.** A check that needs a copy records nothing, and is repeated after it. The copy has three attempts.

**What failed.** Nothing.

**Cost.** In a long outage such a save takes three timeouts to fail.

**Test.** `rewrite_ends::repeated_save_does_not_skip_a_copy_that_has_failed` and the test after it, in `crates/mount/tests/simulated`.
