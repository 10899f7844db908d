# A delayed proposal arrived under a lock's next holder

**Symptom.** A committer that paused after its plan applied a dead client's `unlink` later, and the next holder's save went to the trash. A mount's proposal that the network
delayed by 14 s arrived after `lock break`. Separately, a committer whose grid time was over 90 s old rejected every request.

**Cause.** Only clients checked these deadlines, and a delay can follow any check in a client. The committer never read the clocks for others' requests.

**Fix.** An edit can have an `Expiry`: 9 s after the last renewal of its locks, or a forwarded request's deadline. Each server gets it in its own clock, converted with the reading in
its promise, and refuses a later proposal. The writer then takes a ballot, and decides the version as empty if it is free. A refusal is always safe, so the four guarantees still depend on no clock.
A refusal drops that server's reading, or one delayed promise would fail a minute of writes beside two failed racks. After an expiry the next write is staged, so that a slow link cannot make every attempt late.
No test covers those two rules.

**That was not enough.** In the committer's test, a proposal still applied late if it had reached only some servers in time. Reads exclude a proposal on three to five of ten servers, and
servers left it there. A takeover or a recovery that happened to meet its holders finished it, at any later time: 155 of 1,600 [crashes near a removal's proposal](new-crashed-removal-finishes-late.md) did that.
Servers now finish such a proposal after a second of silence, as they did for [staged ones](24-large-dead-write.md). With fewer than k holders nobody can finish it. The expiry leaves 3 s of the lease for this.
The first version also finished a proposal that excluded a decided rival, after old disks past the bound. That replaced the rival's blocks before its audit, so a rival on W - f members stops it.

| Rejected, by argument | Why |
|---|---|
| A forwarded removal is conditional on the file's version | It becomes a transaction of 8 round trips with a permanent decision record, and does nothing for data under a lock |
| The lock's lease lists the files in flight, and the next holder fences them | That holder may lack their keys, each renewal needs a sync, and an unavailable file blocks the lock |
| One deadline in the median clock | Four servers whose clocks run ahead would refuse every protected write |
| Takeovers and recoveries wait for all members, so that an excluded proposal stays excluded | It holds only while the same servers answer |

**Cost.** One byte in each proposal, and one promise round a minute for a file with expiring edits. A dead writer's proposal on three to five servers is now applied, and either outcome was allowed.

**Still open.** This is a deadline and no fence. A change can apply under the next holder in these cases:

- k servers accepted it in time, its writer failed before the decision, and no recovery succeeded within 3 s. That takes an outage, an overload, a rival on W - f members, or enough silent or lying holders to hide it.
- The same for any classic proposal, as below ten racks. Servers do not recover those, so the file's next writer finishes it.
- A server's clock is set back, or a hypervisor stops the client's clock before the writer's first reading. That extends the expiry by as much.

Without a lock, a dead client's forwarded change can still apply for 4 s, and the recovery's 2 s.

**Tests.** `proposal_delayed_by_14_seconds_does_not_arrive_after_a_lock_break` was an expected failure. `delayed_committer_does_not_apply_the_unlink_of_a_dead_client` failed with the expiry alone.
`a_removal_that_crashes_at_any_point_is_settled_before_a_lease_expires` covers the recovery. The model covers the empty version, and its coordinators always finish excluded proposals. It has no forwarding.
