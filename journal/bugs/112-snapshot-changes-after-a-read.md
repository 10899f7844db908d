# 112: A file in a snapshot changed after it was read

**Found by** a model tester of the protocol, and by the model's `snapshots` seed 68262.

**Symptom.** Two reads of one snapshot gave different versions. It took a dead writer's unfinished write, and then only slow links, a move or two racks down. No server lied.

| Cause | Fix |
|---|---|
| After half its timeout, the reader fell back to an ordinary round, which ignores a classic proposal | The fallback returns only a root that is final in the snapshot |
| A joiner answered as a non-holder, and its handover then adopted the proposal | Only voters answer a snapshot read |
| Silent members counted as holders only of a proposal that some answer showed | Every member without an answer counts as a holder |

**Wrong guess.** The manual blamed liars and three silent servers. The simulation could not disagree: it compared two reads only after a later write.

**Cost.** A file that has not been written since the snapshot needs an empty version, and so the write capability and W servers, once three members are silent.
With 2-of-10 and 2-of-12 that is two members, and with 1-of-8 one. Below ten racks such reads therefore fail while two racks are down; that is [bug 210](210-idle-snapshot-file-is-unreadable.md).

**Tests.** `snapshot_does_not_change_if_all_holders_of_a_write_were_stopped`, `joiner_answers_no_snapshot_read` and the model's family `unfinished-snapshot-writes`.
The simulation now requires all reads of a snapshot to agree unless a server lies. `snapshots_keep_the_promises` has its 800 seeds and its minimum of ten events back, and
`snapshot_reads_agree_after_unfinished_writes` runs the five seeds that failed the stricter check in 0.3.0. Later changes have redrawn their schedules, so only the scripted tests prove the fix.
