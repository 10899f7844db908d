# A large half-finished write blocked all reads

**Found by** the model tester `protocol`.

**Symptom.** A `put` of 300 MiB died with its proposal on five servers, and two other racks failed. Every read exited with 4 for a minute, and
for longer with larger files.

**Cause.** The recovery needs W acceptances. Each share without the proposal rebuilt all its blocks from k peers, although the writer had
already sealed the same blocks in a staging on that share.

**Fix.** A share that needs a proposal's blocks, in a recovery, a handover or a sync, first compares its sealed stagings with the proposal's
hashes. It then fetches only the segments that travelled inline. Stagings expire, and an excluded proposal can become undecidable whenever
racks fail. So coordinators now finish an excluded, staged proposal at once if over k members hold it.

**What failed.** Hash votes would make the version readable with five copies of its blocks, and block writes until the copies exist. They also
need five holders, which two failed racks may not leave.

For shares that have missed the upload, we built a second fix: an upload that fewer than W + L shares have sealed used a classic proposal, for which no
reader waits. The reads of the expected failure then succeeded. But a classic root needs W servers before a client's first read. So a file that was
uploaded during the outage of two racks was unreadable on six servers until its next write, and
`upload_without_two_racks_stays_readable_on_a_read_quorum` failed. That needs no dead writer and no copy ends it, so the change was undone.

**Cost.** A staged write that dies on four or five of ten servers is now applied instead of dropped. Either was allowed. A needed share that has
no staging still copies the blocks while reads wait.

**Test.** `large_dead_writes` in the testkit's scenarios, and the model's family `stagings`. The case without a staging is expected to fail.

## Why a reader must wait for that copy

Five running servers hold the fast proposal P, three have neither P nor a staging, and two are down.

| Execution | The two that are down | The liars | A read |
|---|---|---|---|
| A | Accepted P | One of the three, which also accepted it. The writer had F votes, and acknowledged P | Must not return the parent |
| B | Never received it | Two of the five, which erase P after the read | Must not return P before further copies exist |

The running servers answer alike in both. Once a read has returned P in B, every later read must. The two racks then return and two others fail, which can leave
one of the k blocks. So P needs W copies first, whatever the reader's rule. A third kind of proposal, which only confirmations decide, might avoid this state. It was not built.
