# A slow listing stalled every scan, and catch-ups stalled syncs

**Found by.** The model testers `stress` and `scale`.

**Symptom.** One server that answered each page after 9 s delayed `status` and all repair by 150 s. A server with over 512 pending
catch-ups did not vote on its unchanged files.

**Cause.** A scan waits for its slowest listing, and only each page had a timeout. A catch-up kept one of the 512 repair tasks, or
one of the sweep's 32, while it waited for its turn to copy.

**Fix.** A listing has a total budget: 10 s, plus four times the servers' median for each full page that others confirm. At most
384 tasks copy. A share that finds no slot gives up its task and is queued again when one is free, and the sweep hands every copy
to that queue.

The fetch of a proposal, for which a sync may wait, has its own memory instead of sharing that of urgent catch-ups.

**What failed.** Ending a listing at its first short page would drop an honest server that skips a damaged share.

**Cost.** Up to 48 MiB more for copies. A liar still adds about 10 s to a scan. The shares of an honest server whose listing is dropped are inspected one by
one.

**Test.** `slow_listings_of_two_liars_delay_a_scan_by_one_timeout` and `waiting_catch_ups_keep_no_share_from_syncing` in the
manager's scenarios.
