# Writes were not refused when four servers were full

**Found by.** A model tester.

**Symptom.** With four of ten servers full, over 100 further writes were acknowledged from their reserve, until the last was
indeterminate and truncation failed.

**Cause.** A refusal started a new ballot, whose round ended at W promises. Shares that had not answered yet counted as
having space.

**Fix.** If fewer than W of the reporters have space, the writer waits for the other promises, for at least 50 ms.

**What failed.** Counting silent shares as full would refuse writes with two racks down and two full servers, which the
reserve can carry. **Still open:** a running writer ignores replies after the W-th, so it never learns that three slow
servers are full. A new client misses them too if they answer after that wait, as with 20 ms of extra delay. That needs the server-side fix of [the other reserve bug](new-other-files-use-the-reserve.md).

**Cost.** Up to that wait for each new ballot while a member is full and another is slow.

**Test.** `full_disks::writes_are_refused_while_four_servers_are_full` in the scenarios of `truckee-testkit`, and the
expected failure `running_writer_leaves_the_reserve_of_slow_full_servers` beside it.
