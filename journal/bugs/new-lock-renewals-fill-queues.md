# A mount with many locks and many changed files overloaded its servers

**Found by.** The test `releases::many_releases_do_not_block_the_write_back`, which timed out on a loaded machine.

**Symptom.** With about 160 locked files and 200 changed ones, servers refused requests because their queues were full. Commits were delayed, and each lock took seconds.

**Cause.** The fix of bug 54 renews every lock before each commit to another file. Each commit sent its own renewals, so their number was the product of the two counts.

**Fix.** Concurrent verifications of a lease share a renewal. A success serves only the calls that began before it did, so each call still finds every earlier break.
A failure serves all waiting calls, so none waits for two timeouts. On two cores of a loaded machine, the process test took over 200 s in two runs before the fix, and 43 s in one after it.

**What failed.** We first made the test run alone, which only hid the bug, and undid that.

**Cost.** A verification that arrives during a renewal waits for that one and the next. Each commit still needs a renewal of every locked file.

**Test.** `leases::concurrent_verifications_share_renewals_that_start_after_them` in the testkit's scenarios. Its 200 calls made 200 renewals before the fix, and make two now.
