# 118: A machine whose clock was stopped granted a held lock

**Found by** a model tester of the admitted limits.

**Symptom.** After a hypervisor's pause, `flock` succeeded beside another machine's exclusive lock. Names were also stale, and a write entered an earlier snapshot.

**Cause.** Each answer rested on the age of a round, by a clock that had not run.

| Answer | Fix | Cost |
|---|---|---|
| A further lock | The mount renews its lease first, and so does the client before a second acquisition | One round trip for each lock, where only a file's first lock took one |
| A lease continued after a rival had come and gone | Each renewal looks for a rival's ballot, and a shared one for new contents. Only a late one had | A refused rival's ballot ends a live lease if restarts spread it to over N - R shares between two renewals |
| Names and attributes | A mount uses cache leases only with `read_leases` | In the simulation, a missing name at depth 9 takes 18 round trips instead of 0 or 1, and `ls -l` of 200 directories 708 instead of 6 |
| A write entered an earlier snapshot | A first proposal that rests on an earlier round expires with that round, by each server's clock | A writer reads each server's clock once a minute. After a refusal, which a proposal of over 0.75 s can also get, it runs a round and sends the proposal again, and each write has its own round for a minute. A share that lags by seconds refuses such proposals, and catches up |

**Rejected for renewals.** A share could say that it had no record of the lease, and only such replies would be checked. That needs durable state, since the reply can be lost, and a delayed acquisition
recreates the record without it. It would spare only the case under Cost, in which a restart of over 4 s loses the lease anyway.

**A wrong first version** took a new ballot after such a refusal. On saturated disks proposals wait for seconds, and writes then ended as indeterminate.
A slow link also sent a large proposal twice, so one of over 256 KiB now has its own round, unless one of half its size has been fast.

**Rejected for stamps.** A round for each write doubles the latency of the main job. The offsets of expiring edits need a ballot each minute, which a file's creator never takes, and miss the three slowest shares.
A share cannot measure the writer's silence instead, because a round asks only R of them. Until a new process has read the servers' clocks, its own wall clock stands for them.

The new timing made a read of a directory with 100 writers lose its version twice, and a read started again only once. It now does so four times.

**Tests.** `lock_is_not_granted_from_a_lease_that_a_stopped_clock_shows_as_valid`, `lease_that_another_client_has_held_during_a_stop_of_the_clock_is_lost`,
`lookup_after_a_pause_of_the_clock_finds_a_new_name`, `write_after_a_pause_of_the_clock_does_not_enter_an_earlier_snapshot`, and the model's `renewal_after_a_stop_of_the_clock_finds_every_rival`.

**A test's premise.** `resolve_decides_an_indeterminate_write` paused five of ten servers, and expected the write to apply. It had passed because those servers accepted the queued proposal when they resumed.
They now refuse it as expired, and five denials prove that it was never acknowledged, so `resolve` rightly answers "not applied". The test now pauses four.
