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

## A killed creator

**Cause:** Only the creator knew of its stragglers, for a second.

**Fix:** From feature level 1, it sends their indexes in `CheckMembers` to f + 1 members before the creation returns. A second later those ask the stragglers, and count the file only if one has no share or is silent for 2 s.
Letting every member check every creation was rejected, since that takes N * N requests on a healthy grid.

**Cost:** A new message. A creation that returns before all its servers have answered takes f + 1 more requests, and as many between servers for each straggler.

**Tests:** `status_covers_a_creator_that_is_killed_before_its_stragglers_time_out` and `slow_member_of_a_creation_does_not_outdate_the_status`.

**What remains:** The answer can be "Yes" for those 1 to 3 s. A writer that is killed before it has had its root forwarded (bug 184) leaves lagging shares, which a sweep or a read finds.

## A share that a running server loses

**Cause:** A share without its state has no placement, so its server could not list it, and its peers noticed only at their sweep.

**Fix:** From feature level 1, the server that finds such a share locates the file, and sends `CheckMembers` with its own index to the other members.

**Cost:** One lookup and 2 * (N - 1) requests for each lost share, for up to 4,096 shares at a time.

**Second fix:** A report whose lookup had failed was never repeated. Now the next access to the share, at least 4 s after that lookup began, queues another.

**Tests:** `other_members_count_a_lost_share_before_their_next_sweep` and `failed_report_of_a_lost_share_is_repeated_at_the_next_access` in the testkit's scenarios.

**What remains:** No process knows of damage until a request, a scrub or `status --scan` reads it, or of a share that a lying server drops until an audit or a sweep.

## An unused allocation

`status` said "No" for up to an hour after most servers of a mount's spare file had failed.

**Cause:** Fewer than R empty shares do not prove that a file has no version, and nothing removed the shares of an unused spare.

**Fix:** From feature level 1, the creator sends `ReleaseAllocation` when a spare expires, at a flush, and for each attempt that a successful creation has replaced. A server removes the share unless it has a root or a proposal.
Deleting the spare was rejected, since each deleted file keeps 2.7 kB on each server for good.

**Cost:** A new message, sent to N servers at the end of each series of creations, and for each replaced attempt.

**Tests:** `shares_of_an_unused_spare_are_released_after_a_pause_or_a_flush`, `retried_creation_leaves_no_unused_allocation` and `release_of_an_allocation_removes_no_written_share`.

**Open:** The allocation of a killed client still stays for an hour (`unused_allocation_on_dead_servers_is_no_unreadable_file`). With six members down, no scan can dismiss it:
a first write that those six and one liar have acknowledged leaves the other four servers with the same empty listings, and then "No" is right.

## Servers that answer the operator and ignore a client

**Open,** with `answer_is_no_beside_servers_that_withhold_replies_from_a_client`. No fix was built.

In the script, no affected client contacts the liars before `status` runs. Every process has then seen the same messages as on an honest grid, so no `status` can tell the two apart.
The test's client has been ignored before, and could report that. But a client with a broken link would send the same report, and one client must not keep the grid's answer at "No".
