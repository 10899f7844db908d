# `status` gives a false "Yes" or "No"

**Found by:** model testers of the admitted limits and of large grids. **Partly fixed.**

## A new file that lacks two servers

Above 100,000 shares, `status` said "Yes" after a `put` that two servers had missed.

**Cause:** A creator gave its stragglers a second before it reported them, and a command exits sooner.

**Fix:** A flush ends that wait after 150 ms, and sends the report. Reporting at once was rejected: most creations on a busy grid return before their last server has answered, so the answer would always be `Unknown`.

**A wrong guess:** That alone left the script failing. When the connections were cut a little later, the two servers had their shares and had missed only the first write, which nobody reports.
They now get its root from their peers and catch up, by the fix of bug 184, which had first left out version 1.

**Cost:** Up to 150 ms at the exit of a command whose creation has a silent server.

**Test:** `status_covers_a_creator_that_exits_before_its_stragglers_time_out`.

**Open:** A creator that is killed within that second reports nothing (`status_covers_a_creator_that_is_killed_before_its_stragglers_time_out`), nor does a running server that loses a share.
Next to try: report at once, and let the members count a report only if they then find the share absent.

## An unused allocation

`status` said "No" for up to an hour after most servers of a mount's spare file had failed.

**Cause:** Fewer than R empty shares do not prove that a file has no version, and nothing removed the shares of an unused spare.

**Fix:** From feature level 1, the creator sends `ReleaseAllocation` when a spare expires, or at a flush. A server removes the share unless it has a root or a proposal.
Deleting the spare was rejected, since each deleted file keeps 2.7 kB on each server for good.

**Cost:** A new message, sent to N servers at the end of each series of creations.

**Tests:** `shares_of_an_unused_spare_are_released_after_a_pause_or_a_flush` and `release_of_an_allocation_removes_no_written_share`.

**Open:** The allocation of a killed client, and that of an attempt which a creation has replaced after a server's failure, still stay for an hour (`unused_allocation_on_dead_servers_is_no_unreadable_file`).

## Servers that answer the operator and ignore a client

**Open,** with `answer_is_no_beside_servers_that_withhold_replies_from_a_client`. No fix was built.

In the script, no affected client contacts the liars before `status` runs. Every process has then seen the same messages as on an honest grid, so no `status` can tell the two apart.
The test's client has been ignored before, and could report that. But a client with a broken link would send the same report, and one client must not keep the grid's answer at "No".
